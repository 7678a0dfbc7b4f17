# A query with thousands of advisory locks timed out (tx23)

**Found by** an outside comparison of transactions with PostgreSQL.

**How it showed.** `SELECT count(pg_advisory_xact_lock(7, id))` over 5,000 rows always got `40001`.

**Cause.** Each call stopped the evaluation, which then started again.

**Fix.** A query that locks no rows goes on with a guess at the answer, and notes further calls. These are made in order up to the first wrong guess (`query/src/ambient/advice.rs`). Each round risks as many guesses as have been right in a row. Writes, queries that lock rows, and tries whose answers keep changing still take an evaluation for each call.

**Test.** `a_query_takes_many_advisory_locks_and_only_those_that_it_reaches`, in `crates/node/tests/isolation/needless.rs`.

**Cost.** None for one call. Each lock still takes a round trip.
