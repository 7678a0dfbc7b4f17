# A restore wrote an added column's default into every row

**How it showed.** A backup of under 1 MB took gigabytes to restore, after `ADD COLUMN` with a default of 60 kB.

**Cause.** Rows that are older than a column are stored without it, and the restore made each as wide as its table.

**Fix.** A restored row stays as short as it was. The shard accepts that of a load that skips duplicates, and checks the row as if
it were whole.

**Test.** `crates/node/tests/backup/contents.rs`: `a_restore_stores_no_default_that_was_added_after_its_row`.

**Cost.** The older version would reject such an entry of the log. Backups are unchanged.
