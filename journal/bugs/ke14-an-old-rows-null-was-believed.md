# ke14: an old row's null was believed

**Found by** an outside review of kept results.

**How it showed.** On 16.1, with `REPLICA IDENTITY FULL`, a kept result missed an update for good.

**Cause.** Releases from before February 2024 send a null for a column that was added with a default.

**Fix.** No row of such a table is told from another, on any release, so any change ends its results.

**Test.** `any_change_ends_the_results_of_a_table_whose_old_rows_may_lack_a_default`, which fails on the build before. It shows the rule, since the suite's PostgreSQL sends the right row.

**Cost.** Those tables' results end more often.
