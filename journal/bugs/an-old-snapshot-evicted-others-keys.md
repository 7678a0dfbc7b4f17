# A read in an old snapshot evicted other keys

**How it showed.** A snapshot began before a write of very many keys, and a shard was then lost. One read in that snapshot, of a key on a healthy
shard, held up the maintainer for four seconds, and then evicted every result that read the written table.

**Cause.** Since a snapshot's fill may be kept, it is rolled forward over epochs that the resident results have already passed. Where a frame does not name a
write's keys, the shard was asked for them again. No answer means that the source is lost, for all its results and not only the newcomer.

**Fix.** A fill from before such a write is not kept (`decline_outrun` in `view/src/maintain/mod.rs`). Its readers still get their answer.

**Test.** `crates/sim/tests/sim/loads.rs`, `a_snapshot_from_before_a_large_write_evicts_nothing_beside_a_lost_shard`.

**Cost.** Such a key becomes resident only at its next read from after the write.
