# A `WITH … LIMIT` that was named twice gave two sets of rows

**How it showed.** A page of tied posts came back without its authors, who were found through a second mention of the page. `count(*) OVER ()`
and `FULL JOIN`, which copy a subquery, contradicted themselves likewise. With `DISTINCT ON` it also happened without a cache.

**Cause.** Such a query is written out wherever it is named. With a cache, each copy kept only the columns that were read of it, and broke ties
by their bytes. Without one, a filter was pushed into one copy, which then met its rows in another order.

**Fix.** With a cache the copies stay, and their order is completed before any column is dropped (`plan/src/ties.rs`).
Without, the planner finds the copies (`query/src/plan/copies.rs`). A sorted `DISTINCT ON` among them breaks ties by the columns that are read, and any
other is evaluated once for them all.

Breaking ties by those columns' values was not enough: one copy took the row with `1.0` and another that with `1.00`, and likewise `-0` and `0`, or
`1 day` and `24 hours`. That sort now tells them apart, and is left out only for a read in the order of a whole key.

**Test.** `sim/tests/sim/ties.rs`, `a_subquery_that_is_read_twice_has_the_same_rows_both_times`,
`copies_of_a_distinct_on_agree_among_equal_values_that_print_differently`, and a plan in `query/tests/query/paths.rs`.

**Cost.** Without a cache, such copies read all of their columns and are held in the statement's memory, and an unsorted `DISTINCT ON` among them
is not narrowed by the conditions around it.
