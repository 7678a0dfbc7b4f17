# Definitions changed their meaning in a dump after `ALTER TABLE`, and in an import

**How it showed.** After `ADD COLUMN`, a dumped view had other rows. After `RENAME TO`, a dumped `CHECK` named the old
table. After a change of type, a default was read with more digits. An imported sequence restarted at its next value,
and a partition's own constraints vanished without a word.

**Cause.** A view's text was taken for unchanged whenever its table had grown and its columns were the same. Renaming a
table and retyping a column left the texts alone. The import gave a sequence one start, and never looked at partitions'
constraints.

**Fix.** A view's text is kept only if it binds alike with and without the new columns. A rename edits the texts that
name the table, and a retyped default gets a cast to the type that it was read as. `CREATE SEQUENCE` takes `RESTART`,
which the import uses. The import lists the constraints and unique indexes that only a partition has.

**Test.** `crates/tributary/tests/process/dumps.rs`: `a_dump_loads_and_means_what_its_source_does` and
`an_import_keeps_a_sequences_start_and_lists_a_partitions_own_constraints`.
