# `INSERT … SELECT lastval()` stored the new row's own id

**How it showed.** After a parent's insert, `INSERT INTO child (parent) SELECT lastval()` stored the child's id. PostgreSQL stores the parent's. `VALUES` of several rows differed likewise.

**Cause.** The given values and the defaults were one list, evaluated in the order of the table's columns. PostgreSQL does that only for `VALUES` of one row.

**Fix.** If a `lastval` or `currval` could see a number that is drawn for the same row, the values are evaluated first, as they are written, and then the defaults (`sql/src/bind/mutation.rs`).

**Test.** `crates/sim/tests/sim/effects.rs`, `the_query_of_an_insert_recalls_a_number_before_its_row_draws_one`.

**Cost.** Such an `INSERT` of several `VALUES` looks for duplicates before it is sent, as an `INSERT … SELECT` does.
