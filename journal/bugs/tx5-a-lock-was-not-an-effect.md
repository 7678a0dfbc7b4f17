# Plans moved and repeated locks as if they were reads (tx5, tx19)

**Found by** an outside comparison of transactions with PostgreSQL.

**How it showed.** `WITH x AS (… FOR UPDATE)` locked only the rows that the outer query kept, and tested that query's condition before it waited (tx5).
`coalesce` of two `SKIP LOCKED` subqueries took a job from each, and `LATERAL … LIMIT 1` one from every queue, so a second worker found none (tx19). The tests found that `LIMIT q.n` locked every row.

**Cause.** Only calls such as `nextval` counted as effects.

**Fix.** A `WITH` query that locks lets no condition in. A subquery that locks runs only where its expression reaches it, and for one outer row at a time.
A plan tells a lock how many rows are sure to be taken (`Demand::fewest`), and it takes further ones singly. So `… FROM x WHERE … LIMIT 1` locks up to the first match, as PostgreSQL does.

Evaluating such a `WITH` query once and whole would have been simpler, but locks too much under a `LIMIT` or an `EXISTS`.
The terms of a `WHERE` do not guard each other's locks. PostgreSQL tests those in any order, and a guard would turn `id IN (… SKIP LOCKED)` into a scan.

**Test.** `crates/node/tests/isolation/reached.rs`, which PostgreSQL plays too. All three failed before.

**Cost.** A correlated subquery that locks no longer runs for 16 rows at once. Outside a select list, one that a volatile condition may skip gets `0A000`.
