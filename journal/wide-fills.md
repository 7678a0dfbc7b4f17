# A fill that calls many nodes

Before [mirrors](mirrors.md), a feed's miss on 40 nodes made some 45 calls. This is what was done to bear that. It still applies to
whatever is not mirrored. The figures are single runs, under [these conditions](scale.md#how-these-were-measured).

| wall | how it showed | what changed |
| --- | --- | --- |
| **Hedging at a fixed 10 ms** fed on itself once everything was slower than that. | 210 nodes: 80,000 hedges a second, and 8,000 reads. | The wait is four times the usual answer, from 10 to 80 ms. On 20 nodes, 1,400 a second became 190. |
| **An owner dropped a slow fill** when it told the caller to fill for itself. | Reasoned, from the same run. | It finishes the fill. |
| **A second copy of a feed cost more than it saved.** It was made after three reads, by a fill of some 40 calls. | Reasoned, from the counts. | It is made once asking has cost as many calls as a fill, and calls count in a result's worth. |
| **A wide lookup called more peers than it had to**, and other ones each time. | A feed's miss on 40 nodes: about 45 calls. | Each node reads from a fixed cover of the shards, and a cluster with a shard for each node is founded in cliques of three. |
| **A cold cluster collapsed.** Each node refused a few of its peers' calls for overload, so a fill of 40 calls never ended, and its reader tried again. | Scale 0.1, at 64,000 requests a second and up: 1,700 reads a second, from 977,000 calls of which 412,000 were refused. | A peer no longer refuses a fill's call for want of CPU. A wide fill waits for one of a few places at its own node, and is refused there. The same rates then gave 101,000 to 117,000 reads. |

Putting off second copies, and the fixed covers, gained less than we hoped. Together, on 40 local nodes, lookups for fills fell by 23%, and calls for
reads by 4%: 11% fewer went to shards, and 19% more to owners.

That a lookup of many keys prefers the replicas that cover most of them was reasoned, and not measured.

## Tried, and dropped

- **Holding calls back, so that they share packets.** On 40 nodes on ten machines, in turns of 12 s:

  | pause after each write to a peer | none | 1 ms | 2 ms | 5 ms | 10 ms | none |
  | --- | --- | --- | --- | --- | --- | --- |
  | writes to peers' sockets, thousands a second | 294 | 286 | 305 | 272 | 225 | 331 |
  | reads, thousands a second | 180 | 176 | 187 | 176 | 159 | 168 |

  A link carried about 400 calls a second, too few to meet within any pause that a reader would bear.
- **Reading a count from its shard, and not its owner.** It saves one call when the owner lacks it. But then no node
  is sure to keep a count, and the simulator's story of losing a node failed, as it should.
- **A later hedge.** Hedges were suspected, but were 1% of calls in those runs, and 6% in the five-minute one.

## Not built

- **Copies that are not maintained.** Every node with a copy of a hot page looks up the name for each new comment,
  so those lookups grow with nodes times writes. The way on is for only the owner to maintain a page, and to send the
  others its new rows.
- **A cache of remote rows.** Names are most of a fill's lookups, but commenters are uniform over all
  users, so it would seldom hit (reasoned). [Mirrors](mirrors.md) hold all of them instead.
