# A failed statement lacked a `setval` that was outside its select list

**How it showed.** `SELECT 1 / (n - 1) FROM t WHERE (SELECT setval('s', 50)) > 0` failed and left the sequence alone, where PostgreSQL keeps the `setval`.
So did one in `HAVING`, `ON`, `ORDER BY`, `GROUP BY`, `DISTINCT`, an aggregate or `VALUES`, or beside `generate_series`.

**Cause.** Such a subquery ran before the expression that had it, so it might have run where PostgreSQL would have failed first. Its `setval` was dropped on that doubt.

**Fix.** The binder makes those expressions the columns of a projection that runs each subquery only where it is reached, as [a select list already did](x60-a-select-list-ran-its-subqueries-early.md),
and the clause reads those columns (`sql/src/bind/reached.rs`). A clause with no `setval` in a subquery is bound as before.

Between the conditions of one `WHERE` there is no answer to match. With one row, `n = 1`, of a table whose primary key is `n`:

```sql
SELECT n FROM t WHERE 1 / (n - 1) > 0 AND n < (SELECT setval('s', 50)) + 0 + 0 + 0;
```

PostgreSQL 15 fails with `22012` under either plan. The next number is then 51 if it read the index, and 1 if it scanned the table. Its plan also
decides which row comes first. We take conditions in their written order, except that one without a subquery goes first if it cannot fail, or if the `setval` is made for each row.

**Test.** `crates/sim/tests/sim/effects.rs`: `a_failed_statement_keeps_the_setval_that_it_had_reached`.

**Cost.** A condition that can fail, and is written after such a subquery, is not used for an index or a join.
