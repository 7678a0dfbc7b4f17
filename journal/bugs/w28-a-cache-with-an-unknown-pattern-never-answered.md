# A cache with a pattern that Tributary lacks was said to serve, and never did (w28)

**Found by** an outside check of the fix for w8.

**How it showed.** In front of a PostgreSQL, a cache of `to_char(day, 'DDth')` was made with no warning, and `EXPLAIN` named it. Every read was relayed.

**Cause.** Such a pattern is refused only when a row reaches it.

**Fix.** `follow/src/exact.rs` tries each regular expression and template on blank values, and gives the refusal as the cache's problem. One that is a parameter or a column is still found out only by a read, which is relayed.

**Cost.** One evaluation for each such call when a query is admitted, unmeasured.

**Test.** `a_cache_whose_constant_pattern_is_lacking_is_not_said_to_serve`.
