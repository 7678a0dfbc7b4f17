# An interrupted restore could not always be run again

**How it showed.** Killed while indexes were built, it was refused the second time. Killed while rows loaded, one `CREATE TABLE`
stranded it for good, and a backup of that cluster succeeded with no tables.

**Cause.** Nothing in the catalog said that a restore was under way. The command knew only a new catalog and its own staged one.

**Fix.** The catalog has the step and the backup's id until the command returns. While rows load, DDL and `follow` get an error,
and a backup is refused. After that, the same backup only waits for the building, and any other is refused.

**Test.** `crates/node/tests/backup/restores.rs`, `a_half_restored_cluster_takes_no_definition_and_gives_no_backup` and
`a_restore_that_is_interrupted_once_its_tables_show_can_be_run_again`.

**A hole in that fix.** The step stays noted if nobody runs the command again. Run after the tables had been dropped, it said that
it had restored them. That is now refused, and otherwise it says that an earlier run loaded the rows. Test:
`a_restore_that_is_run_again_does_not_claim_a_table_that_has_been_dropped`.

**Cost.** One more change of the catalog for each restore. The note is an entry of an existing map, so no format changes.
