# A failed `ALTER TABLE` left its default in others' rows

**How it showed.** `ALTER TABLE t ALTER v SET DEFAULT 'new', ADD CHECK (…)` ran alone, and failed on an older row. Rows
that others had inserted meanwhile kept `'new'`. If the old default drew from a sequence, and that was set or dropped
meanwhile, the undoing brought back a default whose sequence was gone. Every later insert that used it got `42P01`.

**Cause.** A [lone statement](t5-half-built-constraint.md) installs all its changes before it checks the rows. A default
can be taken back, but not the values that it has given.

**Fix.** A statement that changes the default of an older column, and has a command that may check rows, runs as a
migration (`Ddl::needs_locks`). Nobody sees its default before it commits.

**Test.** `crates/node/tests/migrations/unfinished.rs`: `the_default_of_a_statement_that_fails_gets_into_no_row`.

**Cost.** Writes to the table wait for such a statement, as in PostgreSQL. As two statements it holds up nothing.
