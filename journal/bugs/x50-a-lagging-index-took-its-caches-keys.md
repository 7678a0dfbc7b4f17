# An index that lagged for long took its caches' keys with it

**How it showed.** A shard was away until the frames that its part of an index needed were no longer kept. When it came back, every node lost every resident key of
every cache that read the index, although those results were exact.

**Cause.** A source is filled only when it enters the catalog. So the index was replaced by an equal one with a new id, and its caches got new ids too.

**Fix.** Only the index's stored entries were wrong, and only on that shard: results follow the tables' shards. So the index keeps its id. An equal *spare* is
built beside it, the shard copies its own part of that in small steps and takes its label, and the spare is dropped (`shard/src/service/spares.rs`, `machine/mend.rs`).
Meanwhile the index is not read there, and a miss that needs it runs uncached, as all reads did before (`gateway/src/session/read.rs`).

**Test.** `crates/sim/tests/sim/loads.rs`: `an_index_that_lagged_for_long_keeps_its_caches_keys`. `spares.rs` there has writes, misses, DDL, splits, a lost disk and a restart during the mending.
Few random seeds let an index lag so far. So seeds were also run on a build whose leaders mended indexes at random, three entries to a step. One of those showed that
a snapshot's first read raised its session past the snapshot when it went on uncached. Its rows were right, and it now leaves the session where it was. Any fill that fails for the plan's own
reasons could do that: `snapshots.rs`, `a_snapshot_that_begins_at_a_key_that_cannot_be_filled_is_of_the_sessions_epoch`.

A write that would store too much for a source is [another bug](x50-a-write-that-stored-too-much-took-a-caches-keys.md).

**Cost.** The index takes twice the room while it is mended, and each write derives it twice. A shard's log has a new command, and its store a new record, which an
earlier release cannot read. Neither is written unless an index is mended.
