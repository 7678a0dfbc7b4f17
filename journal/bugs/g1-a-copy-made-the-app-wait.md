# A copy made the app wait

**How it showed.** A backfill had its table copied again, and the `ALTER TABLE` that followed queued behind the copy's lock. Every reader
queued behind that, for 124 s with 12 million rows.

**Cause.** A copy was one `COPY`, in one transaction, as slow as the shards took its rows.

**Siblings.** Publishing a table, reminding an old WAL sender and `DROP CACHE` all queued for a lock, the first two without limit, and others queued behind them.
A paused follower kept its lock until another node took over, or for a minute. `CREATE CACHE` held one table for up to two seconds while it waited for the next.
From PostgreSQL 17, `transaction_timeout` ended every long copy (w4).

**Fix.** [Pieces, under a guard that runs inside PostgreSQL](../copying.md). `CREATE CACHE` waits 100 ms, as the follower's own unpublishing does.
Our connections turn off `transaction_timeout` and `idle_session_timeout`.

**Test.** `crates/tributary/tests/process/follow/copying.rs`.
