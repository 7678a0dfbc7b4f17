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

**Who tried to break it, and how.** A reviewer who had not written the fix copied tables with 21 kinds of key, under writes that moved keys, and with a lock, a new column or a new label four times a second.
Among them were text under ICU, arrays, intervals, domains over enums, and an identity by a descending index. Every copy was exact, and no statement waited over 0.1 s.
With the node paused in mid-copy, renames, `VACUUM FULL`, `CLUSTER` and the `CONCURRENTLY` commands all went through. Nothing outlived `unfollow`. Three faults were fixed:

- The guard asked who blocks *every* waiter. With 400 sessions queued on one of the app's rows, a look took 17 ms of each 37, much of it holding all of the lock manager's latches. It now asks only of those who wait for something that we have, in 2.4 ms.
- The guard is one long statement, and cancelling it threw away all the pieces so far (`a_copy_that_an_operator_cancels_goes_on_from_its_last_row`).
- A new session's first look at the catalogs was made under the lock. Under 50 locks a second, no row was ever read.

Two waits were for no lock of the copy's, with the node paused:

- `VACUUM FREEZE` waited for the page that the stuck `COPY` had pinned. The guard now ends the piece when a session that has the same table locked waits for a pin
  (`a_copy_gives_up_a_page_that_a_vacuum_waits_for`). PostgreSQL shows that wait only to members of the waiter's role or of `pg_read_all_stats`. Giving way to every `VACUUM`,
  which any role can see, would keep starting a table again that is read whole.
- `CREATE INDEX CONCURRENTLY` waited 18 s for the WAL sender, and that is left. It has nothing to do with a copy: a stopped `pg_recvlogical` does the same, to an index on any table,
  until `wal_sender_timeout`. The sender keeps a snapshot while it is stuck in a transaction for which it read the catalogs. A guard has ended with its copy by then.
  It would take one that polls for as long as we follow, and that tells a stuck sender from a busy one, which every such build waits for briefly.

A copy does not finish while a column is added ten times a second, while a column's name is used again every second, or while a table that is read whole is locked more often than it takes to read.
