# A table's lock was two things (tx6, tx8, tx10, tx15, tx16, tx17, ad16, ad19, st5, hi11)

**Found by** outside comparisons with PostgreSQL, and tests under load.

**How it showed.** Statements that found no row passed `LOCK TABLE` (tx6), and a lone `TRUNCATE` passed open inserts (tx8). `SKIP LOCKED` took a locked table for an empty one, and `SHARE` mode was not shared (tx10).
Waits ended in `40001` after 5 s or a false `40P01` after 15 s, and real deadlocks went unseen (tx15, tx16, tx17, ad16). `TRUNCATE` starved (ad19), and its waiters stalled the shards (st5). Some waits ignored the client's timeout (hi11).

**Cause.** The lock was both a lease in the catalog, which was waited for outside the shards' queues, and a lock on all rows, which a search that found nothing never met.

**Fix.** Tables have PostgreSQL's modes, under names of their own (`shard/src/client/locks/locker/tables.rs`). Every write and locking read of a transaction takes one before its epoch is chosen.

- A strong mode is held at every shard, so a weak one need be held at only one: where the transaction has locks already, or one that its node leads. One home shard for each table was the simpler choice, but every commit would have needed it.
- A write with no lock meets the strong one at its own shard. A commit proves its weak lock only after it has been kept out, so the usual commit involves no more shards than before.
- `LOCK TABLE` and `TRUNCATE` take no lease. Their commits prove the lock at every shard, and `ROLLBACK TO` frees it.
- DDL keeps its lease and its fence. It also holds a lock for the lease, and others wait in that lock's queue (`query/src/locks/tables.rs`). Both limits of 15 s are gone.

**Test.** `crates/node/tests/isolation/tables.rs`. All failed before, but for `ddl_waits_for_the_holder_of_its_table`, which guards what the lease used to do.

**Cost.** One more call to a leader, usually on the same node, for each table of a transaction and for a lone statement that searches. `ALTER SEQUENCE` in a transaction needs one shard.

These are test builds, on three nodes with four shards, run in turn twice on a badly overloaded machine. The load rose through the second runs, so only the last row is sure.
Times are medians of 150 in ms. Rates are of 12 clients in 3 s, after one lock on the hot row.

| | before | after |
| --- | --- | --- |
| a lone `UPDATE` by key, whose path has not changed | 5.1, 9.7 | 6.4, 17.0 |
| the same in a transaction | 7.2, 10.4 | 7.9, 25.5 |
| a lone `UPDATE` that searches | 7.9, 13.7 | 9.7, 39.8 |
| a transaction with `LOCK TABLE` | 35, 101 | 15, 101 |
| lone increments of a hot row, a second | 951, 267 | 904, 70 |
| batches of two that share a hot row, a second | 283, 44 | 23, 6 |

**Left.** DDL still does not wait for a table's open writers, and keeps its lock past `ROLLBACK TO`. A statement that takes no locks waits for a restarted sequence only until its default timeout.
