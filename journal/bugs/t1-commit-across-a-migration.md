# A transaction that was open across a migration committed into the retired table

**How it showed.** One connection buffered an `INSERT`. Another locked the table, copied it and swapped the names. The
first then committed without an error, into the table that was about to be dropped. Renamed columns, backfills and plain
locks lost rows likewise.

**Cause.** Buffered ops were carried over any DDL that was not known to have moved rows, and that guess missed most ways
of moving them. A rename changed no revision, and a migration's own commit never looked at the marks.

**Fix.** Every change of a table's name or columns, every new `UNIQUE`, and every lock that commits marks the table in
`Catalog::rewritten`, and older ops get `40001`. Ops are no longer widened. A lone statement of that kind waits until
every shard has logged it, so what follows sees the last writes for the old definition. A `LOCK TABLE` that had to wait
looks its names up again.

**Test.** `crates/node/tests/migrations/meanwhile.rs`:
`a_buffered_write_outlasts_no_change_of_names_or_columns_and_no_lock`,
`a_snapshot_cannot_write_to_a_table_under_its_old_name` and
`a_lock_that_had_to_wait_is_on_the_table_that_has_the_name_by_then`.

**Cost.** Open writers retry after DDL that they used to outlast, such as `ADD COLUMN`. A lone rename or change of
columns takes a round trip to every shard that has a majority.
