# DDL kept its lock past `ROLLBACK TO`

**Found by** the fix for [tx6](tx6-a-tables-lock-was-two-things.md), which left it.

**How it showed.** A table's writers waited until the end of a transaction whose `ALTER TABLE` had been rolled back to a savepoint.

**Cause.** A migration's lease only grew.

**Fix.** A savepoint notes how much of the lease there was. `ROLLBACK TO` takes the rest out of the catalog, and then frees its locks. If the sequencer is out of reach, they last as before.

**Test.** `ddl_that_is_rolled_back_to_a_savepoint_frees_its_table`, in `crates/node/tests/isolation/tables.rs`. It failed before.
`a_migration_does_not_wait_for_a_sequence_that_it_has_locked_itself` demanded the old behaviour. It now checks the lock before the `ROLLBACK TO`, and its end after.

**Cost.** Such a `ROLLBACK TO` changes the catalog. After an error under a savepoint, the lock lasts until that `ROLLBACK TO`, where PostgreSQL frees it at once.
