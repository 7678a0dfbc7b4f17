# Sparing in the client's session lost a row, and held up other migrations (fh1, fh2, fh3, fh5)

- **Found by:** a test of the fix for ke4, before its release.
- **How it showed:** under `REPEATABLE READ`, a migration that locked a table and copied it missed a row committed during its wait. A call of a partition's upkeep waited for unrelated tables. Two tenants' migrations deadlocked, and one open migration held up all others.
- **Cause:** our question fixed the snapshot before the `LOCK`. A bare name, or a statement that could not be read, matched tables that the client never touched, and each was waited for. `ALTER PUBLICATION` locks the publication until its transaction ends.
- **Fix:** a transaction is asked only if `SHOW` says that it is `READ COMMITTED`. The session resolves bare names, and a table that is only possibly meant is waited for 20 ms.
  The client's transaction unpublishes only a table that it has locked. While such a transaction is open, another migration that needs a table spared still waits for it.
- **Test:** `a_migration_takes_its_snapshot_after_its_lock`, `a_migration_waits_for_no_other_tables`.
- **Cost:** up to two more round trips for an `ALTER TABLE` in a transaction. With ke4's question, it takes the backend 4.3 to 6.5 ms of CPU, against 0.6 to 0.7 before both (measured as for ke2). Above `READ COMMITTED`, taking the key of a locked table drops the publication.
