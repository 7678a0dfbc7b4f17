# A write too large for memory goes by way of the disk

[Rounds](rounds.md) kept a large write out of one log entry, but the gateway still held all of it, so the limit stayed at 250,000 rows and 96 MiB. `pgbench -i` failed from scale 3.

## Options

| | for | against |
| --- | --- | --- |
| Write a shadow table, and swap it in | No new protocol. | It costs the whole table for any large write, and every cache of the table starts again. |
| Read in the order of hashes, and send each round at once | No disk. | Only for a scan that keeps its keys. `COPY`, `INSERT … SELECT` and unique values come in any order. |
| Let a later round see the earlier ones | Any order. | It changes what every log entry does, and the sources of a hash would be computed many times. |
| **Sort the ops by hash on the gateway's disk** | The rounds, their locks and their one frame stay as they are. | The disk, and nothing is prepared until all is read. |

## How it goes

1. A statement runs as usual. If it passes the limits of memory, and is of a kind that can be done in pieces, it starts again (`query/src/write/pieces.rs`). A `COPY` carries on with what it has.
2. Each piece is checked and turned into ops, which a spool sorts in runs of 16 MiB (`shard/src/client/spool.rs`). Its file has no name, so a crash leaves nothing.
3. At the commit, each round takes a stretch of hashes from every run. An update carries the row that it expects, so a row that changed meanwhile refuses the write.
4. A lone statement first tries without a lock, so the site's other writes to the table go on. If that is refused it locks the table and runs again. Inside `BEGIN` it locks at once, since it cannot run again at the commit.

## What else had to be bounded

- **A transaction's id** had room for 256 rounds. One bit now marks a long one, which has 2,048. No stored type changed, and the sequencer counts such rounds apart from other writes.
- **The deadline** is a minute after the latest round, and no longer after the first. A gateway that gives up aborts its rounds at once.
- **Replicas kept every prepared round in memory.** A prepare now keeps an outline, and its record is read from the store when it is needed.
- **A row lock waited for any round** that covered its hash, whatever the table.

## Measured

Single runs of builds without a profile, on an overloaded machine. The last two had their data in memory.

| | |
| --- | --- |
| `pgbench -i -s 10`, three nodes of one core | 53 s, of which 30 for the primary keys, which then went one batch at a time |
| an `UPDATE` of 250,000 threads beside a site's traffic, three nodes | 35 to 41 s, with 6 to 8 bad seconds when it showed, before [pulls were abridged](rounds.md#the-moment-when-it-shows) |
| `pgbench -i -s 100`, three nodes | Ten million rows committed after 161 s, and no node passed 1.2 GB. It was stopped during the primary keys, for want of room. |
| an `INSERT … SELECT` of five million narrow rows, one node of four cores, beside 50 writes a second | It succeeded, in about 70 s. An `UPDATE` of them all had not ended when the run did, about 100 s later. The node never passed 490 MB, and none of 8,649 other writes took over 250 ms. |

They were later run to their ends, once each, on three nodes of one core with their data in memory. The machine was as overloaded.

| | seconds | |
| --- | --- | --- |
| `pgbench -i -s 100` | 587 | The primary keys took 420, and [are now quicker](bulk-claims.md). No node passed 1.14 GB. |
| an `INSERT … SELECT` of five million rows, with a cache by their key, beside 300 transactions a second | 118 | None of those failed, during this or the next two. |
| an `UPDATE` of them all | 219 | A `count(*)` just after it was told that its epoch was older than the shards remember, which [is fixed](long-reads.md). |
| a `DELETE` of them all | 195 | |

As each of the three showed, the other traffic stood for about ten seconds, and every node rose to 2.0 to 2.4 GB. A profile put that in the question which keys the write had changed. To answer it, a replica opened all the rounds at once,
and listed every key before it used the sieve. It now opens one at a time.

The `INSERT` was then run once more, with a build of the test profile. The other traffic fell 3.4 s behind when it showed, and took 25 s to catch up. The nodes peaked at 0.47, 1.19 and 1.26 GB. The `UPDATE` and the `DELETE` were not repeated.

**Not measured:** five nodes, and three batches of a `COPY` in flight.

## What went wrong

- `pgbench` sends a message for each row, and `COPY` handled each alone: the first 250,000 rows took longer than the other 750,000. Messages are now gathered.
- `pgbench -i` adds its primary keys afterwards, which makes them unique values over a drawn key. On such tables TPC-B made 716 a second against 2,500. An `UPDATE` by a unique value now takes the path of one by key.

## What is left

- A node's step still waits while a replica decodes every round for its keys. A round's outline could keep a filter of them.
- What takes two of three nodes past 1 GB was not looked into, so it is not shown that memory is independent of the write's size.
- The first attempt's work is thrown away: up to 250,000 rows.
- A ranking, or a pull of a whole key, decodes every round that it passes.
- A writer of a row that is already prepared waits for the whole write, and may time out with `40001`.
- After DDL that was rolled back to a savepoint, a large write still gets `54000`.
