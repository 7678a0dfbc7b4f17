# A subquery over two tables built their whole product (fj3)

**Found by** a test of the fix for sq3.

**How it showed.** A subquery that tied each of two tables to its outer row by an expression timed out at 6,000 rows each, where it had taken 0.05 s.

**Cause.** That fix held every correlated condition that can fail above a join, for the sake of the test of an `IN`.

**Fix.** The rule is deleted, since the rows of an `IN` now have a fence.

**Left.** A condition in an `EXISTS` that reads the outer row can fail for a row that a join in it would have dropped. PostgreSQL's plan may spare it that, though it does not promise to.

**Test.** `crates/node/tests/fuzz/growth.rs`.

**Cost.** None: such conditions are placed as they were before.
