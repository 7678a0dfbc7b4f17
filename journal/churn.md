# What a commit waited for among a thousand nodes, and the churn of membership

Two runs of 1,000 processes on forty starved machines missed the aim of 60,000 writes a second, for different reasons.

| | [voters among the other processes](sixth-large-run.md) | voters on machines of their own |
| --- | --- | --- |
| writes a second | 20,000 | 6,300 |
| a commit of the sequencer | 263 ms | 19 ms |
| leaders of the sequencer under load | 11 | 1 |
| nodes called slow | 3,389 times | 2,818 times |
| nodes called down, and recovering, under load | 18 and 937 times | 985 and 3,283 times |

**Nothing below has run on a thousand nodes.** Each change was shown on one machine or in the simulator.

## A commit waited for a core

Workers on those machines waited 10 to 20 times as long as they ran. The threads for leases, Raft and the log get nine times a worker's share. But two steps of a commit were not on them:

1. **The sequencer's applier** had an ordinary thread. It now has the same priority as the others.
2. **A command of over 256 KiB, and a frame of over 128 KiB,** take another connection so that heartbeats can pass. Workers carried that one. At 94 bytes a write, any commit of over 2,800 writes went that way, and a slow commit makes the next one larger. That run's had about 7,000. At the target, every epoch would.
   In a cluster of over 16 nodes these are now *freight*, on a connection of their own that the control thread carries (`host/src/apart.rs`).

We put five voters on two cores with 30 busy loops, and six stores and six cache nodes on six other cores, with 25,000 writes a second and data in memory. Three runs of 5 s each, in turn:

| | a commit, ms | the applier ran, % of the time | it waited for a core |
| --- | --- | --- | --- |
| before | 7.0, 20.1, 10.0 | 1.1 to 1.9 | 24 to 41 |
| the applier's priority | 5.4, 3.4, 3.7 | 1.4 to 2.0 | 4 to 5 |
| and freight | 2.3, 2.6, **10.0** | 1.0 to 2.0 | 4 to 5 |

Commands were about 40 KB there, so freight seldom came into it. With a tick of 125 ms it made no clear difference either. So we stretched the tick to 300 ms, for epochs of 1,500 to 3,500 writes, and offered 20,000 a second. Other tests ran on the machine's other cores:

| | writes a second | a write, ms | showing, ms | a commit, ms |
| --- | --- | --- | --- | --- |
| without freight | 11,700, 6,100, 6,300 | 716, 485, 703 | 97, 42, 110 | 12.5, 9.1, 11.8 |
| with it | **12,100**, 20,900, 19,200 | 417, 373, 330 | 62, 22, 32 | 12.1, 8.5, 15.2 |

So frames gain by it. *A commit's gain is not shown:* few commands there can have passed 256 KiB.

A higher priority needs root, or a limit on niceness that allows it. Otherwise the thread only gets short turns.

## What grew with the number of nodes

In 13 s of the second run the leader made 675 epochs, and only 186 of its commands had writes. **So about three epochs in four only changed the membership.** Each is a message down and one up on every node, cannot overlap the next commit, and had every node shape the tree anew. Both the number of changes and the cost of each grow with the cluster.

| cause | how we knew | now |
| --- | --- | --- |
| A new leader acquitted every slow node, and convicted them again once the voters told it who stood aside. | 1,506 of the first run's 3,182 acquittals came within 0.5 s of an election. | It changes nothing until it has heard. |
| A slow node was acquitted as soon as its debt dipped under twice the standard. | Under load, half of the other sentences lasted under 3.5 s. | The standard is of the peers' worst, so it is now held against the node's own worst, with less latitude. |
| Each review could make an epoch, at up to 50 a second. | The count above. | After a change, the next waits 0.5 ms for each node. A lone failure is told at once, and a thousand nodes change twice a second at most. |
| Any change of a node's state shaped the tree anew on every node. | Read. | Only a change of members, places or novices does. |

Among 100 simulated nodes that each falter once in a second, the membership changed 50 times in that second, and now changes 20 times. *A wrong test:* the first had nodes stand aside in turn, and passed without the change, since simulated deputies plead in step.

The judge's rule gains less than we expected. In a model of 200 nodes that stall in bursts, convictions fell from 240 to 171 in 75 s. Three nodes that all stall alike were convicted no more often, but for twice as long: 0.2 nodes at a time, against 0.1.

**Left as it is:**

- A barred node sends each write twice, since it first needs the leader's time. That explains two of the 3.3 calls for each statement in the second run. One call would need a validity that no lease backs, and so would [weaken the order of writes](barred-under-faults.md) further.
- A voter on a machine of its own that keeps stalling gives its seat to a store, and gets it back once it is steady. That happened ten times in four minutes.
- Parents wait for barred children, so among many nodes an epoch always takes their whole patience: 190 ms in that run. Not waiting would leave views only the promise's 100 ms, where they took 149.
- **The machines were full:** 10% idle, with 25 processes on seven cores and 12% of the time stolen. A write spent about 3 s in all, of which sequencing and settling were 0.46.

## A write on forty servers: 139 ms, against the aim of 50

On the latest forty, a call to a voter took 12 ms on average. A write's legs were 39 at its shard, 22 in sequencing and 58 in settling. It makes [six round trips in a row](one-level.md#what-stands-in-the-way-of-50-ms), and those alone are over 70 ms there.
We reasoned through two ways to overlap the promise with the showing. Giving an epoch its time at the commit would hold every read of a changed answer until the epoch is ready. Having the voters note promises ahead saves nothing, since they must still hear that an epoch is ready.

## The root's bytes, and what hearing costs

Seventeen nodes took the main job's writes at scale 0.002, with a tick of 10 ms. One cache node had a core to itself, and 1,000 reads a second.

| writes a second | 3,000 | 24,500 | 3,000 | 24,700 |
| --- | --- | --- | --- | --- |
| that node's cores | 0.178 | 0.234 | 0.149 | 0.189 |
| bytes of frames for a write | 83 | 58 | 84 | 59 |
| bytes of the sequencer's log for a write | 120 | 94 | 122 | 95 |

**A further write costs a node 2.6 and 1.8 µs, which at 600,000 a second would be 1.1 to 1.5 cores. The aim is one.** That is scaled up 24 times. Larger frames would net more changes, and larger mirrors would miss the processor's cache more.

**The root would send 620 to 920 MB a second, against the aim of 100,** and [not 380 to 500](a-thousand-again.md) as we had reckoned. The log to four voters is 225. Frames to twenty relays are 400 at the 33 bytes a write that forty servers had, and 700 at the 58 above.
No one mechanism reaches the aim, so none was built:

| | the root would send, MB a second | but |
| --- | --- | --- |
| a third level, with two children of the root | 265 to 295 | Each relay still sends 400 to 700, and a write makes four more hops. |
| the voters pass on the frames, which they compute anyway | 225 | The same, and they learn of a commit late. |
| either, and a log that is compressed to half | 110 to 180 | It also changes what is stored. |

The limit that matters is each relay's. Only frames that carry less would lower it, as by [sending changes only to those who want them](hearing.md#not-built).

## One stalling node among five, and a lone write

A cache node is stopped for a share of its time, in stalls of 1 to 100 ms, while a store takes 100 writes a second. These are the p99 of the writes in ms, over 12 s at each share, on eight cores of their own. The aim is 25. Reads of the changed key had a p99 of 0.5 to 3.0, against 5.

| time lost | none | 10% | 33% | 66% |
| --- | --- | --- | --- | --- |
| on a disk that compilers shared | **27**, **28**, 8 | **26**, 23, 23 | 11, 16, 12 | 10, 20, 14 |
| data in memory | 3, 4 | 12, **54** | 4, 4 | 6, 4 |

**The miss at 10% is real.** Those 12 s include finding the node out. That takes about three long stalls and then 0.45 s, and each such stall delays three writes where the p99 allows twelve. Once it stands aside, writes take 4 to 6 ms.
A model of that misses in 49% of runs:

| | runs that miss | false convictions among three nodes, in tenths of a second out of 6,000 |
| --- | --- | --- |
| as it is | 49% | 14 |
| a long stall counts a quarter, and not an eighth | 36% | 18 |
| it counts whole, up to 30 ms | 30% | 71, past a test's limit of 50 |
| as it is, but the lease ends at once | 34% | |

None passes reliably, so none was taken. Only a conviction at the first stall would, and every hiccup would then move a node's leaders. A node without clients could do without a lease, which would pass this check and help hardly anyone.

**A lone write on three nodes is no slower than in `8c35c5ac`.** One client inserted for 3 s, through each node in turn, and both builds had no profile. The p50 in ms:

| | `8c35c5ac` | now |
| --- | --- | --- |
| data in memory | 1.63, 1.46, 1.66 | 1.39, 1.33, 1.30 |
| on the shared disk | 2.17, 2.20, 2.65 | 1.93, **2.53**, 2.10 |
