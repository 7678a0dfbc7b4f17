# Renaming a column renamed a collation, and the dump did not load

**How it showed.** After a column `"C"` was renamed to `d`, a dumped `CHECK` said `COLLATE d`.

**Cause.** A rename edits every word of a definition that could be the column, and knew only types and functions for something else.

**Fix.** It leaves the word after `COLLATE` alone (`rename_column` in `sql/src/spelling.rs`).

**Test.** `crates/tributary/tests/process/dumps.rs`: `a_dump_loads_and_means_what_its_source_does`.
