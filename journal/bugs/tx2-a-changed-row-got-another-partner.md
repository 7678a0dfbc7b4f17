# After a wait, a changed row was joined to another partner (tx2, tx22)

**Found by** an outside review of transactions.

**How it showed.** An `UPDATE … FROM row_number()` that had waited gave 263 places to two rows each. A `DELETE … USING` deleted a file that had moved to a folder which the same transaction renewed.
The tests found that `WHERE id = (SELECT … ORDER BY random() LIMIT 1)` also drew again, and so matched nothing.

**Cause.** `lock_found` and `renew` each planned and ran the whole query anew, with the new row in place of its table. Nothing of the first evaluation was shared.

**Fix.** Both use one recheck (`query/src/plan/recheck.rs`), which works as PostgreSQL's does. Each row carries the row that it got from every other item of the `FROM`. The same plan, in the same
execution, runs over those and the new version, so a subquery that was evaluated once keeps its result. PostgreSQL makes a join of `IN` and `EXISTS`, so a row drops out if the value that it was matched by has changed.

To start the statement again would also have been consistent, but it would act on rows that came after it began.

**What still differs.** A changed row that an `EXISTS` matched by something other than equality may match another row of the statement's snapshot. PostgreSQL tries only whichever it met first.

**Test.** `node/tests/isolation/rechecks.rs`. PostgreSQL plays the stories too, but for the one with 40,000 rows.

**Cost.** `FOR UPDATE OF` one table of a join is planned twice. Not timed.

**A test of this fix found two bugs in it.** PostgreSQL 15 makes no join of a correlated `IN`, so a row that still matched was skipped (fc3). The binder now marks the subqueries that are joins.
Rows also carried columns that nothing reads, and ran out of memory (fc4). Their tests are `a_correlated_in_is_evaluated_again_but_an_exists_is_not` and `a_row_carries_only_what_is_read_of_its_partners`.
Of 700 random rechecks, 21 more differed from PostgreSQL, with `LATERAL … LIMIT`, `NOT EXISTS`, `UNION ALL` or a constant subquery. Those have not been traced.
