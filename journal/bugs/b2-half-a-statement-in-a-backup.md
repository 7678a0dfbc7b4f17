# A backup held half of a lone DDL statement

**How it showed.** A backup was taken while `ALTER TABLE` or `CREATE UNIQUE INDEX` checked older rows. The restored
cluster had an index that took duplicates, a column that could not be written, or a `CHECK` that had failed.

**Cause.** The catalog was saved as it stood, and the connection that would have finished the statement was in the other
cluster.

**Fix.** The catalog now says what each [unfinished statement](t5-half-built-constraint.md) added, and a backup saves
its definitions with that taken back. The backup's format is unchanged.

**Test.** `crates/node/tests/backup/taking.rs`: `a_backup_has_nothing_of_a_statement_that_is_still_checking_rows`.
