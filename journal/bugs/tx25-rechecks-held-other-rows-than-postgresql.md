# A recheck held on to other rows than PostgreSQL's does

**Found by** a test of the fix for [tx2](tx2-a-changed-row-got-another-partner.md), in which 21 of 700 random rechecks differed.

**How it showed.** After a wait, a changed row was written or left out otherwise than in PostgreSQL, beside `LATERAL … LIMIT`, `NOT EXISTS`, `UNION ALL` or a constant subquery.

**Cause.** We kept one row of each item of the `FROM` as it is written. PostgreSQL keeps one of each item that is left once it has merged the plain subqueries.
So it keeps all the columns of a lateral query with a `LIMIT`, evaluates a `UNION ALL` and a constant row again, and gives a `NOT EXISTS` no row to find.

**Fix.** `query/src/plan/recheck/joins.rs` has that rule. An `EXISTS` that matches by more than equality now looks up the old version's matches, and tests the new version against those.
If only some pass, PostgreSQL's answer depends on which it met first, and the statement gets `40001`. So it does if that search could not be repeated exactly.

**Test.** The last four of `crates/node/tests/isolation/rechecks.rs`, which failed before. PostgreSQL 15 plays them too. The 700 random cases were not kept, so they were not run again.

**Cost.** One more search for each such changed row, and that `40001`.
