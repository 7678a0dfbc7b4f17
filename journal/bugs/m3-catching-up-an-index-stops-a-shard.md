# Catching up an index stopped a shard

**How it showed.** After an outage, a shard proposed 1.1 GB of an index's changes as one entry. No link could carry it, so nothing
behind it committed.

**Cause.** A batch was bounded in notices and not in bytes, and held the changes of all of a shard's indexes.

**Fix.** An index pulls about 32 MiB for a batch, and owes the rest (see m2). An entry takes no further shard's or index's changes
past 128 MiB. One write's changes are never divided, and the limit on deriving bounds those.

**Test.** `crates/shard/tests/cluster/reads.rs`: `an_index_takes_a_large_backlog_in_steps`.
