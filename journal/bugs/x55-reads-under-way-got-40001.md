# Reads that were under way got `40001` from a `TRUNCATE` or a rebuild

**How it showed.** Around one large `TRUNCATE`, a few plain reads failed with "the epoch is older than the shards remember". In a transaction with a snapshot, a miss whose cache was
dropped or replaced meanwhile failed with "a table or cache was dropped while it was being read".

**Cause.** A shard that has emptied a range cannot be read as it was before, and it does that before every node has the epoch. A read began again only if its own node had a newer catalog by then,
and a snapshot keeps its catalog.

**Fix.** A read without a snapshot that fails in either way starts again every 20 ms, during its first two seconds (`gateway/src/session/mod.rs`). A snapshot's read whose cache has gone runs uncached (`read.rs`).
A snapshot that is older than such a `TRUNCATE` still cannot read that table, since its rows are gone.

**Test.** `crates/sim/tests/sim/sweeps.rs`: `reads_that_are_under_way_when_a_cache_is_built_again_are_answered`, `a_snapshots_read_is_answered_if_its_cache_goes_meanwhile`.

**Cost.** A read that keeps failing in that way gets its `40001` up to two seconds later.
