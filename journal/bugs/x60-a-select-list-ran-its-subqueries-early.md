# A select list ran its subqueries early

**How it showed.** `SELECT setval('s', 50), (SELECT n FROM t)` failed without its `setval`, which PostgreSQL keeps. So did a `setval` whose `WHERE` failed on a later row.
And [an earlier fix](a-subquery-was-seen-to-run-early.md) refused statements that had worked, such as `set_config` beside a subquery that reads the setting, or a `setval` subquery in a volatile `CASE`.

**Cause.** Subqueries and filters were evaluated for many rows before the select list was for any.

**Fix.** If a sequence or a setting could show the order, a select list runs each subquery when it reaches it (`query/src/exec/in_order.rs`), and so does `VALUES` of one row.
A statement with a `setval` takes each row through all of its operators before the next.

In `WHERE`, and between the columns of a sorted list, PostgreSQL's order depends on its plan: it reorders conditions by cost, and puts volatile columns off until after a sort.
The refusals stay there, as they do with `DISTINCT` and in aggregates. A failed statement still dropped a `setval` in a subquery outside a plain select list, which was [fixed later](x60-a-setval-outside-a-select-list-was-lost.md).

At first such a list evaluated every column that has a subquery, even one that no outer query reads, so `1 / n + (SELECT 1)` there failed a statement that had worked.
Now only a column with an effect is kept. And a `nextval` no longer counts as something that a subquery's `current_setting` could show, which had refused an `EXISTS`.

To keep every `setval` would not close the rest: `WHERE 1 / n = (SELECT setval('s', 50))` would then wind back a sequence that PostgreSQL leaves alone. Nor can it be refused, since it works when nothing fails.

**Test.** `crates/sim/tests/sim/effects.rs`: `a_select_list_runs_a_subquery_where_it_reaches_it`, `a_failed_statement_keeps_the_setval_that_it_had_reached`,
`a_column_that_nobody_reads_is_evaluated_only_for_an_effect`.

**Cost.** Such a select list runs its subqueries one at a time, where it ran sixteen.
