# A row beyond the `LIMIT` failed its query

**How it showed.** `SELECT n FROM generate_series(1, 5) n WHERE 10 / (3 - n) > 0 LIMIT 2` divided by zero. PostgreSQL stops after two rows.

**Cause.** A filter or a projection failed its whole batch for any of its rows.

**Fix.** It gives the rows before the one that fails, and the error when it is next asked (`Each` in `query/src/exec/mod.rs`).

**Test.** `crates/sim/tests/sim/answers.rs`: `a_row_beyond_the_limit_does_not_fail_its_query`.
