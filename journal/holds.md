# Who waits, in front of a PostgreSQL

**The problem.** Once PostgreSQL has shown a client a commit, no cache may lack it for any other. [The fix for that](bugs/re3-a-pool-missed-what-it-had-been-told.md) held every relayed result for a barrier.
With one cache of one table, reads by key of another table fell from 15,700 a second straight to 435, and TPC-B from 2,500 to 255. PgBouncer gave 9,700 and 2,300.

Three of the costs bought nothing:

| cost | cause | now |
| --- | --- | --- |
| Reads were held with no cache at all. | A relation that was turned down for kept results stayed in the watchlist, and any entry counted as a cache. | Only those that can have results count. |
| A barrier cost PostgreSQL a check of its catalogs, though nothing had been committed. | It never compared snapshots. | It takes a bare cut first, for 45 µs, where the check took 310. The same snapshot also keeps the earlier end of the log, so no flush is asked for. |
| The question after a write took 103 µs, where a read by key takes 41. | It has 28 calls of `current_setting`, and is parsed each time. | One call over an array takes 77. Prepared, it would take 50, but a client could put its own statement under that name. |

The times are of PostgreSQL's CPU, for 500 calls each on an idle server, and include 26 µs for the round trip.

## While others commit

That leaves TPC-B, where every result may show a new commit, and none touched a cache. The node has to learn that.

| option | why not, or why |
| --- | --- |
| Send a snapshot with each query, and compare it with the last cut's. | It saves a round trip only while nothing commits. It also needs simple queries translated, which has had [bugs](bugs/re8-a-query-could-tell-that-it-was-translated.md). |
| Hold only reads of cached tables. | Wrong: one commit can change both kinds. |
| Learn from the stream that a commit touched nothing. | From release 15 it leaves such commits out, so the follower has to pass the cut's end of the log, and that waits for the next flush. It has no DDL either. |
| Have each session say what its own commit touched. | Writers that go straight to PostgreSQL say nothing. |
| Make the barrier cheaper. | Even 0.4 ms for each of six statements would leave TPC-B at about 55%, by estimate. |
| **Let the other side wait.** | The promise needs one wait between a relayed result and a later hit, and does not say whose. |

So the follower compares the two rates (`follow/src/freshness/scales.rs`), as a biased lock does. While relayed results are far commoner, each hit first waits for an announcement or a barrier, and nothing that is relayed waits at all.
The path for such a hit was there already, for the second after a node's death.

**Where the choice is kept.** It must never be that both sides go unchecked.

- The follower's memory would not do, since two nodes can think that they follow.
- The register of leases could be made a readers-and-writers lock. But a restarted voter would have to refuse both sides for a second, and so slow hits in clusters that never needed this.
- **The catalog** already orders the making of a first cache against every barrier and every node's lease, and this is the same argument. A change costs each session one short question. It takes the place of a stored field that nothing read, so no format changes.

**A wrong guess** was that odds of four to one, with no memory, would do. A test in which 200 clients all write and then all read tipped the scales in every round, and its reads, being cheap and behind, were then relayed.
Those counted as results too, which kept it so. The odds are now eight to one, and past hits make up for 1,000 results.

## What it gave

`pgbench` on tables that are not included, beside one cache of another table. These are three runs each, in turn, with PostgreSQL, three nodes and the client on three cores of a very busy machine.

| a second (PostgreSQL's µs for each) | straight | PgBouncer | through a node |
| --- | --- | --- | --- |
| TPC-B, 8 clients | 1,794, 110, 1,551 (605 to 1,929) | 1,261, 1,475, 1,284 (743 to 957) | 1,405, 1,603, 1,126 (879 to 1,092) |
| reads by key, 1 client | 11,601, 5,583, 5,412 (52 to 79) | 3,867, 2,091, 2,469 (101 to 120) | 2,686, 2,046, 2,186 (99 to 116) |
| reads by key, 8 clients | 29,664, 27,044, 26,128 (72 to 74) | 18,426, 17,055, 20,152 (75 to 87) | 17,703, 18,448, 14,762 (78 to 85) |

## How it is checked

`process/follow/scales.rs` tips them to and fro under a pool that checks each read. The planted `scales-sway` tips them about twice a second, and `nobody-waits` also lets hits skip their wait.
An outside record of a pool over three nodes kept every promise under the first, through 14 faults and 14,897 hits, and was broken under the second.
The history check passed with the first, but **does not catch the second**, since with `--follow` it leaves `Pools` unjudged. It should judge that for writes that went through a node.

## What is left

- **An app that both reads caches and relays much** still has each relayed statement held, until the commit has been applied. Waiting only until the nodes have *heard* of it needs native caches to be marked by key, or every hit of a busy table would wait instead.
- **A loop over bytes** for plain relaying was not built. The relay's profile is flat: no function has over 1.5%, and the kernel has 56%.
- Sessions that set `max_staleness` do not wait, as after a node's death. While hits wait, they can miss another connection's write for up to a second.
