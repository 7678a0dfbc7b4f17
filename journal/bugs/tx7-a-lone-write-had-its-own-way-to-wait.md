# A lone write had its own way to wait (tx7, tx9, tx12, tx13, tx18, tx21)

**Found by** an outside comparison of transactions with PostgreSQL.

**How it showed.** A lone `DO NOTHING` passed an open `DELETE`, and its row ended up missing (tx7). A write that had waited stored numbers and times from before the wait (tx9).
A lone `DELETE` waited for an open insert, and deleted that row (tx21). `SKIP LOCKED` hung behind a lone child that held its parent's claim but not its row (tx13).
A `COPY` in batches ignored `lock_timeout` (tx18). A failed batch took an advisory lock twice (tx12).

**Cause.** A write whose ops met a lock queued for what those ops needed, and sent the same ops again. That was a second implementation of waiting, with neither a snapshot nor a level.

**Fix.** The quick path only tries. A write that meets a lock starts afresh as a transaction, at its client's level (`query/src/alone/waiting.rs`), and draws afresh what it assigns.
A row that `DO NOTHING` leaves out is sent as an insert that must do nothing, which meets the deleter's lock as a guard did not. A batch of a `COPY` that meets a lock waits as a transaction of its session's.
A write that calls for an advisory lock is not deferred, and so is never run twice.

One kind of statement keeps its op: a lone `UPDATE` or upsert of one row by its key, which draws nothing. If each of those took the row for itself, it would keep out the next, which would do the same.
One lock on a hot counter would then slow it to a transaction's pace for as long as the load lasted. So its transaction locks the table, finds the row as any statement does, queues, and has the shard check the row again and assign.

**Test.** `crates/node/tests/isolation/lone.rs`, and `a_copy_in_batches_waits_like_any_write` in `tables.rs`. All failed before, but for that of the hot row, which guards the exception.

**Cost.** Other contended lone writes, and all contended batches, go at a transaction's pace. Batches on a hot row stay at that pace until its queue has once been empty.
A batch that starts afresh skips the serial numbers that it had drawn. Above `READ COMMITTED`, a lone write that waited for a changed row gets `40001`, as in PostgreSQL. [Times are here](tx6-a-tables-lock-was-two-things.md).
