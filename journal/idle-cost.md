# A larger cluster keeps a slower pace

What every node pays, whatever its own load, must not grow with the cluster. So epochs, shards and labels all thin out.
The figures are single runs, under [these conditions](scale.md#how-these-were-measured).

| wall | how it showed | what changed |
| --- | --- | --- |
| **Epochs came as fast as in a small cluster**, and each costs every node three messages. | 215 a second on 20 nodes. | The spacing grows with the square root of the cluster: 77 a second on 40 nodes, and 16 on 1,000. |
| **Four shards for each node.** | 210 idle nodes: 170 messages a second and 1.8% of a core each. | One each, from 25 nodes on. 1,000 idle nodes: 50 messages and 0.7 to 1.0%. |
| **Quiet indexes logged their labels** four times a second on every shard. | 1,000 nodes: 12,000 entries applied a second, for 69 writes. | The pause grows with the spacing of epochs: 1,700. |

The price is that a write waits longer for its epoch: see [the path of a write](slow-machines.md#on-40-machines-the-bar-was-missed).
