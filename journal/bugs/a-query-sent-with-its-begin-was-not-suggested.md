# A query that was sent with its `BEGIN` was not suggested for a cache

**How it showed.** `ORMS=hibernate tests/clients/run` failed: in front of a PostgreSQL, `SHOW UNCACHED QUERIES` lacked the first query of each transaction.

**Cause.** JDBC sends that query without waiting for the reply to `BEGIN`. While there is no cache, `BEGIN` goes upstream at once, and what was pipelined behind it was forwarded without being noted.

**Fix.** A query that has no cache is noted and timed wherever it is forwarded. Its time starts when the batch before it ends (`gateway/src/relay/`).

**Test.** `crates/tributary/tests/process/follow/access.rs`, `a_query_that_is_sent_with_its_begin_is_suggested_before_any_cache_exists`.

**Cost.** Until the first cache is made, the relay looks at each batch once more.
