# The relay tree, and who is alive

## The problem

Frames must reach 1,000 nodes and *done* must come back, with no node talking to all the others. A
relay may die or pause, or lose one link in one direction, and its subtree must not stay stale.

## Choices (reasoned)

- **Children choose parents.** If the sequencer assigned them, it would have to notice a cut link
  between two other nodes, and then tell one of them through the broken tree. A child that hears no
  new pulse for 350 ms tries an uncle, then further up, and keeps probing its first choice.
- **The shape comes from the list of all members**, not of the live ones, in which one death would shift
  every later node to a new parent.
- **It follows zones and hosts.** At first it was a heap of ids, so with 100 nodes to a machine a frame crossed to each
  machine about 90 times. It now crosses once. Children are dealt out evenly (on 40 nodes, eight relays have four each, where
  four had eight), and the sequencer's voters, which were the first relays, are leaves.
- **A relay that has lost touch says so**, and its children give it time. Otherwise the death of the
  root would send the whole cluster wandering at once.
- **Liveness is a roll call**: a bit for each id, merged on the way up.
  Having parents report silent children misses a child that dies with its parent, and blames one
  that has only moved. The root alone looks at every node, ten times a second.
- **Only a node that hears pulses is on the roll.** One that can send and not receive would
  otherwise stay up, and DDL would wait for it for ever.
- **The roll also carries the least schema epoch**, so DDL learns that every node has it without
  asking each.

The tree then had eight children to a relay, and up to five levels. Since [the tick](tick.md) it is flat up to 16 nodes and has two levels beyond, because each level adds four hops to a write.
The price is that a frame may cross to a host several times.

## Simulated

1,000 nodes and 16 shards on the in-memory network, 1 ms each way, disks that take no time. One run.

| | |
| --- | --- |
| idle messages a second: median node, p99, busiest | 10, 110, 210 |
| a write from a leaf, until settled there | 17 ms |
| the same write, just after the sequencer's leader is killed | 589 ms, and no other node marked down |
| a third of the nodes cut off | the right 667 stay live; one or two others were marked down briefly |

Those one or two had probably lost a parent and both uncles, and three waits of 350 ms exceed the
800 ms that the root allows. It costs them the ownership of their keys for a moment.

## Sparing the sequencer's leader

Two things were found on [many machines](scale.md), before the tree followed zones and hosts.

| wall | how it showed | what changed |
| --- | --- | --- |
| **Nodes that fell behind all asked the sequencer's leader** for frames. | 1,000 nodes: 779 requests and 648 MB a second from that one node, which then lost its term. | They start at different followers, and ask the leader last. Not measured by itself. |
| **The sequencer's leader also relayed frames**, with 15 children. | 20 nodes: 5.5 times as many messages as the median node. | In clusters of over 16 nodes, other relays took its children. |

A relay also encodes a frame once for all its children (reasoned).
