# Walls on the way to a large cluster

The figures, and the machines that they came from, are in [docs/scale.md](../docs/scale.md). Those machines
lost up to 45% of their time to neighbours, and that changed by the minute. So changes were judged by
counts of messages, bytes and lookups, and seldom by latency.

## Getting it to run

| wall | how it showed | what changed |
| --- | --- | --- |
| **Every node pulled nearly every write.** A vote moves a row in the site-wide ranking, which every node holds, and only counts rode in notices. | 20 nodes: 4,900 pulls a second for 270 writes, and each acknowledgement waited for the slowest. | With more nodes than replicas, changes of up to 2 KiB ride along. Pulls fell to none. |
| **Epochs came as fast as in a small cluster**, and each costs every node three messages. | 215 a second on 20 nodes. | The spacing grows with the square root of the cluster: 77 a second on 40 nodes, and 16 on 1,000. |
| **Four shards for each node.** | 210 idle nodes: 170 messages a second and 1.8% of a core each. | One each, from 25 nodes on. 1,000 idle nodes: 50 messages and 0.7 to 1.0%. |
| **Hedging at a fixed 10 ms** fed on itself once everything was slower than that. | 210 nodes: 80,000 hedges a second, and 8,000 reads. | The wait is four times the usual answer, from 10 to 80 ms. On 20 nodes, 1,400 a second became 190. |
| **Every node asked every shard** for the site-wide ranking, when it adopted it and whenever its window was refilled. | 210 nodes: 154,000 lookups a second, nearly all for that key. | One node gathers, and the others roll its answer to their own epochs. |
| **An owner dropped a slow fill** when it told the caller to fill for itself. | Reasoned, from the same run. | It finishes the fill. |
| **Every `COPY` began with a transaction over all shards**, since it could not yet know that it was large. | 1,000 shards: 16,000 rows a second. | The first rows wait until that is known. Not measured by itself. |
| **Building an index connects every pair of nodes**, with 64 KiB to read into at each end. | 218,000 sockets and 29 GB on a machine with 125 nodes. | Read buffers start at 2 KiB. The connections remain, until idle for a minute. |
| **Quiet indexes logged their labels** four times a second on every shard. | 1,000 nodes: 12,000 entries applied a second, for 69 writes. | The pause grows with the spacing of epochs: 1,700. |

Two smaller things were reasoned and not measured: a lookup of many keys prefers the replicas that cover
most of them, and a relay encodes a frame once for all its children.

## The gatherer took three tries

1. It shared a lookup only among callers at the same epoch. With 16 epochs a second it made 18 scatters a
   second, callers timed out and scattered for themselves, and the benchmark never ended.
2. It gave out one answer for a second, labelled, and callers rolled it as they roll an index's. The run
   ended, but that node sent 23 MB/s: a merged window has no boundary if no shard reached the limit, so
   each answer was the whole ranking.
3. It cuts the window to twice the limit. With that and the longer pause for labels, write-to-visible p99 on
   1,000 nodes fell from 4.6 s to 0.65 s, and the busiest node from 6.2 to 3.3 times the median's CPU.

## Getting it to carry load

"40 local nodes" are processes on six cores, with scale 0.002 and the same load before and after. Each figure is
from one run, and the two builds also differ by unrelated work on fills and threads.

| wall | how it showed | what changed |
| --- | --- | --- |
| **A bulk load sent every row to every node.** With many shards a batch is small, so its rows rode in notices. We had blamed the clients, which in fact were idle. | 40 nodes: 17 MB/s of frames into each, and 250,000 rows a second while comments loaded. 1,000 nodes: the tree fell behind, hundreds were marked down, and `COPY` was refused. | An op says that it is part of a load, and its keys are only named. 40 local nodes: 89 MB of frames for each became 5.3. |
| **Every node decoded every change**, and kept it decoded. | Reasoned: about 1 KB of timeline for each write, so 16 MiB would not last from one ingestion of an index to the next at 60,000 writes a second. | A notice is 16 bytes. The changes are packed and compressed once, by the shard's leader, and opened by a node that wants one. |
| **A hot key was reported several times in an epoch.** | Reasoned. | A shard reports as seldom as epochs come. With the packing, on 40 local nodes: 293 bytes a write became 162. |
| **Nodes that fell behind all asked the sequencer's leader** for frames. | 1,000 nodes: 779 requests and 648 MB a second from that one node, which then lost its term. | They start at different followers, and ask the leader last. Not measured by itself. |
| **The root was also a relay**, with 15 children. | 20 nodes: 5.5 times the median's messages. | Above 16 nodes, its slot's children go to their uncles. |
| **A second copy of a feed cost more than it saved.** It was made after three reads, by a fill of some 40 calls. | Reasoned, from the counts. | It is made once asking has cost as many calls as a fill, and calls count in a result's worth. |
| **A wide lookup called more peers than it had to**, and other ones each time. | A feed's miss on 40 nodes: about 45 calls. | Each node reads from a fixed cover of the shards, and a cluster with a shard for each node is founded in cliques of three. |
| **A cold cluster collapsed.** Each node refused a few of its peers' calls for overload, so a fill of 40 calls never ended, and its reader tried again. | Scale 0.1, at 64,000 requests a second and up: 1,700 reads a second, from 977,000 calls of which 412,000 were refused. | A peer no longer refuses a fill's call for want of CPU. A wide fill waits for one of a few places at its own node, and is refused there. The same rates then gave 101,000 to 117,000 reads. |

The two before the last gained less than we hoped. Together, on 40 local nodes, lookups for fills fell by 23%, and calls for
reads by 4%: 11% fewer went to shards, and 19% more to owners.

The first runs had ten times the view memory that they should, through a slip in a script. They were run again, and only
the table below and the figures on loading come from them.

### Tried, and dropped

- **Holding calls back, so that they share packets.** On 40 nodes on ten machines, in turns of 12 s:

  | pause after each write to a peer | none | 1 ms | 2 ms | 5 ms | 10 ms | none |
  | --- | --- | --- | --- | --- | --- | --- |
  | writes to peers' sockets, thousands a second | 294 | 286 | 305 | 272 | 225 | 331 |
  | reads, thousands a second | 180 | 176 | 187 | 176 | 159 | 168 |

  A link carried about 400 calls a second, too few to meet within any pause that a reader would bear.
- **Reading a count from its shard, and not its owner.** It saves one call when the owner lacks it. But then no node
  is sure to keep a count, and the simulator's story of losing a node failed, as it should.
- **A later hedge.** Hedges were suspected, but were 1% of calls in those runs, and 6% in the five-minute one.

Sending joining nodes their state on the lane that they joined by was meant to shrink the first node's memory. It did not
(320 MiB before, 363 after). It stays because it saves each a connection.

## Not done

- **Filtering at relays.** Packing took its place: by the [model](../docs/scale.md#a-capacity-model-this-is-a-projection),
  the bytes of frames no longer saturate first. A relay would have to know its subtree's keys, and a fill would have to
  learn what had been dropped since its epoch.
- **Copies that are not maintained.** Every node with a copy of a hot page looks up the name for each new comment,
  so those lookups grow with nodes times writes. The way on is for only the owner to maintain a page, and to send the
  others its new rows.
- **Three failures are open**: the mix on 1,000 cold nodes, the herd's upqueries on 40, and the memory of the node that runs `init`.
- **Balancing that leaves cliques alone.** Under Quillhouse's hot keys the planner kept moving replicas, at 10 to 30 MB/s.
- **A cache of remote rows.** Names are most of a fill's lookups, but commenters are uniform over all
  users, so it would seldom hit (reasoned).

## What the simulator found

Three runs in about 20,000 ended with "a drain does not end". Two were read in full, and in both the
cluster was right. The simulated operator had drained a machine that was not running, went on counting
it, and then ordered a drain that would have left fewer nodes than replicas. It now leaves such a machine
out of the count until it has joined anew. The limit on a drain is unchanged.

One run gave a wrong answer, from a bug in opening split shards: see [the list](bugs-found.md). With the fix,
the same schedule opens them in order and passes. It has no scripted test yet.

Of the next 100,000 runs, one waited for ever for a node to join. That node had been drained and started
again, and was retired just after the faults ended. It stopped, as it should, asking to be started anew, and
the simulated operator no longer started anything. It now does, and the node must then join within the same limit.
