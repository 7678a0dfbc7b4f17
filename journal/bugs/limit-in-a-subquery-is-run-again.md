# `id IN (SELECT … LIMIT 10)` matched three rows

**How it showed.** Without a cache, `DELETE FROM jobs WHERE id IN (SELECT j.id FROM jobs j JOIN owners o ON … LIMIT 10)` deleted three rows of 3,000,
every time. A `SELECT` counted three too, also with an `ORDER BY` that leaves ties. A correlated `LIMIT` gave equal outer rows different answers.

**Cause.** The plan ran the subquery once to find the keys, and again for each row that it tested. A lookup join's rows come in an order that follows
its driver's batches, and those differ between a scan, rows that were kept, and a filter whose turn ran out. So each run took other rows.

**Fix.** A `LIMIT` or `DISTINCT ON` that a plan would run again for the same rows counts as a copy, and is evaluated once or has its ties broken
(`query/src/plan/copies.rs`). That is one in a subquery that is seeded or correlated, and a `LIMIT` in the probed side of a join. Beneath one that does
read the outer row, joins take full batches, and every run reads the same kept rows (`query/src/plan/mod.rs`, `alike`).

At first it kept every column of the table, and 1,024 rows of a join however wide, so `id IN (SELECT owner FROM posts LIMIT 100000)` ran out of memory.
It now keeps the columns that some copy reads, and a batch also ends at 512 KiB.

**Test.** `sim/tests/sim/ties.rs`: `a_limit_that_a_plan_runs_again_takes_the_same_rows`, `a_limit_that_is_kept_holds_only_what_is_read_of_it` and
`a_correlated_limit_over_a_join_holds_few_wide_rows`.

**Cost.** Such a `LIMIT`'s rows are held in the statement's memory, as are all those of a `DISTINCT ON` without `ORDER BY`. Beneath a correlated one, an unordered join reads up
to 1,024 rows of its driver before it stops, and a table with no usable key is read whole even for the first outer row.
