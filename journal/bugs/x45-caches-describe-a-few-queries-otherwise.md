# In front of a PostgreSQL, caches describe a few queries otherwise (open)

**How it shows.** A column under `COLLATE` is described as its table's own, where PostgreSQL names no table. No notice says that a name of over 63 bytes was cut. The rows are right.

**Cause.** The binder drops a `COLLATE`, and the parser cuts a name, before the relay sees either. Relaying every such query would take their caches away, and ORMs write long aliases.

**What was fixed.** With `backslash_quote = off`, a cache answered a query with `\'` in it, which PostgreSQL refuses. That is now relayed.

**Test.** `tests/known/x45_caches_describe_a_few_queries_otherwise.py`, which is expected to fail. For what was fixed, `no_cache_answers_a_query_that_backslash_quote_forbids`,
in `crates/tributary/tests/process/follow/exactness.rs`.
