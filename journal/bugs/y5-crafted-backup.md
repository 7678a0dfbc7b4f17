# A backup whose checksums were right was trusted, whatever it said

**How it showed.** A crafted file restored text into an integer column, a null key, or a table whose id the next `CREATE TABLE`
took too. Others made the command panic, or try for a minute.

**Cause.** The check looked only at checksums and totals.

**Fix.** Reading a backup validates its ids, keys, uniques, foreign keys and indexes, and that each row decodes, has values of its
columns' kinds, and has a key. `check-backup` also plans the caches. Rows are not held to constraints, ranges or their claims:
older versions may have stored rows that break those, and a true backup must restore.

**Test.** `crates/backup/src/file.rs`, `nonsense_is_found_although_its_checksums_are_right`.

**Cost.** Every row is decoded in each reading of the file.
