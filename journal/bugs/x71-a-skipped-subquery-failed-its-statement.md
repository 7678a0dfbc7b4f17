# A subquery that should have been skipped failed its statement

**How it showed.** `CASE WHEN author <> 0 THEN (SELECT … WHERE id = 10 / author) END` divided by zero. `coalesce(author, (SELECT id FROM users))` complained of several rows.

**Cause.** A subquery is an operator beneath the expression that reads it, and runs first.

**Fix.** If it fails because of its values, its column holds the error (`Value::Failed`), and an expression that reads the column raises it (`query/src/exec/apply.rs`).
Timeouts, limits and the cluster's errors are raised at once. Caches are planned as before: a query that fails through its cache is run again without.

**Test.** `crates/sim/tests/sim/answers.rs`: `a_subquery_that_is_skipped_raises_no_error`, `a_cached_query_skips_a_subquery_that_comes_to_fail`.

**Cost.** A cached key whose skipped subquery fails is answered right, but without its cache.
