# Two serializable transactions took the job that a cache offered to both

**How it showed.** Each ran a cached `SELECT id FROM jobs WHERE state = 'new' LIMIT 1`, marked that job as its own, and committed.

**Cause.** A commit guards a cached read by making it again on the tables. Under a `LIMIT` among rows that tie, that read may stop at
other rows than the cache chose, so the row that the client saw was never checked.

**Fix.** In a transaction whose reads are checked, no cache serves a query whose uncached plan may stop among ties
(`may_stop_among_ties` in `query/src/plan/explain.rs`): one with no order, or one that is read in the order of only the start of a key.
It is read from the tables, and guarded, at once. Any other order has no ties, or takes a sort, which reads and guards every row that
could have ranked.

**Test.** `crates/node/tests/isolation/told.rs`: `two_transactions_do_not_take_the_job_that_a_cache_offers_to_both`.

**Cost.** Above `READ COMMITTED`, such a query is uncached unless its transaction is `READ ONLY`.
