# `CREATE INDEX` took over a cache's broken index

**How it showed.** In the simulator, a table under a cache was truncated and loaded, and then given the very index that the cache already had. Searches by that column, in reads and in writes,
and the cache's misses, got `40001` until the index had been [mended](x50-a-lagging-index-took-its-caches-keys.md). No answer was wrong.

**Cause.** Equal indexes share one source, and `CREATE INDEX` took the oldest. That was the broken one and not its spare.

**Fix.** It takes the spare (`sql/src/ddl/index.rs`). If there is none yet, as when it is in the `TRUNCATE`'s own transaction, the table turns to the spare when that is made. A search that finds
the index broken waits for that catalog, and then starts again (`query/src/tables/stored.rs`).

The log also said that such an index "fell too far behind". It now names all three causes.

**Test.** `crates/sim/tests/sim/spares.rs`: `an_index_that_is_created_during_the_mending_can_be_searched_at_once`.

**Cost.** Such a search waits for up to a second. A write in a transaction, or a read in a snapshot, still gets `40001` in that moment. `CREATE INDEX` does not wait for the spare to be built, and searches scan the table until it is.
