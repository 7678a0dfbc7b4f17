# Rows that a large transaction had rolled back reached the caches (fo5, fo6, fo7, fo11)

**Found by** an outside review of following.

**How it showed.** 5,000 rows that were rolled back to a savepoint stayed in a cache (fo5). A row lacked the value of a new column (fo6). On 14.12, values landed
one column off (fo7). Rolling back 95,000 savepoints stopped every cache for 40 s (fo11).

**Cause.** The follower applied the parts that PostgreSQL sends of a large open transaction. But PostgreSQL sends no abort for a subtransaction that it had
spilled, and drops a new catalog snapshot along with a part that was undone. We also kept each transaction's layouts, and let a commit bring back an old one.
Undoing a subtransaction searched all that was held.

**Fix.** `follower/parts.rs` is gone. Of a part, `upstream/src/replication.rs` keeps only which tables it touched, and those are copied again if it commits.
We still ask for parts, so a load of a table with no cache stops nothing (w11).

A layout that came in a part cannot just be ignored: after that commit, PostgreSQL takes it to have been sent for all. But the sender holds one description of a
table at a time, and sends it again to each transaction once it is replaced. So the last that was sent, wherever, is the one by which a row was encoded, and one map holds them.

**Cost.** A transaction that outgrows `logical_decoding_work_mem` (64 MB by default) has each cached table that it touched copied again, even for one row.
If it rolled back all its published changes, and is the last commit when the follower restarts, retracing may not find it, and then every table is copied. Both are unmeasured.

**Tests.** `follow/parts.rs`. `open_transactions_come_in_parts_and_count_only_as_they_commit` demanded a single copy, and so that parts be applied. It keeps all
its comparisons, and `only_a_large_transaction_that_touches_a_table_and_commits_costs_a_copy` now counts the copies.

**What that broke (gr1).** PostgreSQL also sends small transactions in parts. When its memory for decoding is full and the large transaction is amid a TOAST value, it sends every other that is open. So beside a load of documents,
each one-row update had its table copied again. Up to 8 MiB of rows are now held (`upstream/src/parts.rs`), and applied only if both faults are ruled out:

- Each subtransaction that wrote one has committed, by `pg_xact_status`, which is asked once a cut shows the parent. The stream cannot be trusted to say.
- No copy's columns have changed since the transaction's first change, by their places in the log. Comparing ids would not do, since a running transaction's can be above a snapshot's `xmax`. Nor would comparing names and types, which a column that is dropped and added again keeps.

Anything else still costs a copy. Kept results of its tables all end, since that is decided on arrival. The test that counts copies expected one for a single row beside a load in the same transaction. It now expects none there, and one each after a rollback to a savepoint and after 60,000 rows.
