# Adding a key to a large table

**Problem.** `pgbench -i -s 100` took 587 s, of which 420 went to its primary keys. It adds those after the load, so each is a unique value over a drawn key, and every row needs a *claim*: a row of a hidden table, under that value.

**It waited for nothing.** On three nodes of one core, with five million rows, the keys took 164 s and the client's node used 158 s of CPU. The other two used 84 and 106.
Each batch of 512 rows was read twice, its claims were looked up, and it then went with a guard for each row. Rows come in the order of their own hashes, so their claims land anywhere in the store. Applying was 54% of all CPU,
and its largest parts were searches for absent keys and inserts at random places.

## Options

| | why, or why not |
| --- | --- |
| Take the rows from the scan, and send claims without looking for them | It spares only the client's node, about a third. Beside writers nearly every batch would meet a claim, and be done twice. *Reasoned.* |
| Sort the claims, and keep the guards | Then the guards read the table at random. *Reasoned.* |
| One guard that the table has not been written | A new kind of op, which must also hold until the last round. *Reasoned.* |
| Lock the table, as PostgreSQL does | We promise that writes go on. |
| **Lock it only while nobody wants it** | Chosen. |

## The design

- **The build begins as before.** After 32,768 rows, if the cluster has no other clients and the table's `SHARE` lock is free, it takes that (`query/src/backfill/bulk.rs`).
- The other rows' claims then need no guards. They are sorted in a [spool](spools.md), and go as one write, or one for each ten million.
- **A second locker asks every 25 ms whether it could share the lock.** It could not if a writer were in the queue. The attempt is then dropped, and the build starts again in batches.
- A duplicate, a lost lock or a full disk ends it the same way. So every error is still found and worded by the batches.

**A round now reads its range of hashes with one scan** (`shard/src/machine/swath.rs`). It used to search for each key, once for the prepare and again for the outcome, which was about two fifths of applying a load.
This serves any write of 32 rounds or more. With fewer, a range could hold millions of deleted rows, which a scan does not count.

## Measured

`pgbench -i -s 20`, on three nodes with one core each to themselves, and builds without a profile. Each was run twice, in turn. Other cores and the disk were busy.

| seconds | the load | the keys | CPU of another node, for the load | for the keys |
| --- | --- | --- | --- | --- |
| before | 24.5, 19.1 | 42.7, 39.5 | 8.4, 8.8 | 34.1, 29.9 |
| claims in bulk | 17.8, 18.6 | 13.1, 11.1 | 7.7, 8.8 | 11.0, 8.9 |
| and one scan for a round | 19.9, 15.6 | 7.3, 7.1 | 6.3, 5.0 | 7.0, 6.2 |

The first of the last row was being profiled. Those builds answered before their rounds were stored. The statement now waits until at most 128 are left, as a large write does.

**`pgbench -i -s 100` took 110 s** with the last of them: 80 for the load and 30 for the keys. No node passed 1.2 GB. That is one run, with one worker for each node on shared cores.
The old program was not run at that scale again. At half of it, on a core for each node and while being profiled, it took 66 s and 164.

## What is left

- The load is now about 70% of it. The client's node takes three times the CPU of the others, and its profile is flat but for fresh memory. It still drafts 250,000 rows in memory before it starts again with a spool.
- Beside other clients, a build is as slow as it was. One writer of the table, at any time, wastes the attempt.
- A duplicate is found by the batches, after the attempt has failed, so that takes up to a fifth longer than it did.
