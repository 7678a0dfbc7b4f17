# A `setval` was lost if its statement then failed

**How it showed.** After `SELECT setval('s', 50), 1 / n FROM t` had failed, `nextval` gave 1. PostgreSQL gives 51.

**Cause.** A statement's calls of `setval` are carried out when it ends, and were dropped if it ended in an error.

**Fix.** They are carried out then too (`gateway/src/session/ddl.rs`). Two errors still drop them: `40001`, which says that nothing
happened, and that of a constant such as `1 / 0`, which PostgreSQL meets before it runs anything.

**Test.** `crates/sim/tests/sim/effects.rs`, `setval_outlasts_the_failure_of_its_statement`.
