# Advising on a harmless query took a node's memory

**How it showed.** A read-only role ran a query of 2.8 KB. Later the dashboard or `SHOW UNCACHED QUERIES` planned a cache for it, which
made a billion nodes, on whichever node the operator looked at. `CREATE CACHE` did the same.

**Cause.** The planner of caches bounded each expression and not their sum, and advice ran outside any meter.

**Fix.** Planning a cache runs under [checkpoints](s10-planning-ignored-timeout.md), whoever asks for it, with 256 MiB. Advice has
64 MiB and 8 million visits for each query, and lists one that needs more as too complex. `SHOW UNCACHED QUERIES` obeys its timeout,
and `CREATE CACHE` can be cancelled while it plans.

**Test.** `crates/tributary/tests/process/memory.rs`, `a_query_that_is_too_much_to_plan_a_cache_for_is_declined`.
