# A read after `ROLLBACK TO`, and a commit that ran a cursor, were not held (rb4, rb5)

**Found by** an outside test of drivers in front of a PostgreSQL.

**How it showed.** After `ROLLBACK TO` had undone `SET tributary.monotonic_reads = off`, another connection's cached read was behind a relayed one (rb4).
A session missed its own write, which a cursor `WITH HOLD` over a writing view had made at the commit (rb5).

**Cause.** Only statements that set something made the node doubt that setting, and only from the next batch on. A cached read's witness had cleared the cursor's transaction before its query ran.

**Fix.** A rollback counts as doing again what its transaction has set, and a batch that may have changed the setting is itself held. `DECLARE … WITH HOLD` counts as a write.

**Test.** `by_a_read_after_an_opt_out_was_undone` and `by_a_commit_that_runs_a_cursor_which_writes`, in `crates/tributary/tests/process/follow/hearsay.rs`. Both failed before.

**Cost.** With `monotonic_reads` off, a batch that both sets something and reads waits for the caches. After such a cursor, a transaction's reads are relayed.
