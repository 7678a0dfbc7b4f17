# An import that could only read ran the function of an index that was made meanwhile

**How it showed.** The owner of a table with a generated column gave it an index during the import, whose function ran as the importer.

**Cause.** Only a query can read such a column, and planning it runs the functions in the table's indexes. The lock that keeps new ones
away needs `UPDATE` and a primary, and the import went on without it. A partitioned table that had to be read through its parent was never locked.

**Fix.** Every table that needs a query and belongs to a role with fewer rights is locked. One that cannot be is left out, and the report names its owner.

**Test.** `crates/tributary/tests/process/transfer.rs`, `an_import_runs_nothing_that_is_planted_while_it_is_under_way`.

**Cost.** A role that may only read, or any role on a standby, can no longer import such tables of other roles. Ordinary tables are as before.
[A later fix](import-by-a-reader-left-out-generated-columns.md) has given most of them back.
