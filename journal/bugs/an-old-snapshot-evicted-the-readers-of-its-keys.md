# A read in an old snapshot evicted the other readers of its keys

**How it showed.** On five nodes, a snapshot from before an update read 200 rows, and one of their shards was lost just after it had answered.
The resident results that read those rows lacked no change, but 37 of them were evicted. That did not happen while no snapshot's fill was kept.

**Cause.** To roll the fill forward, the update's changes were pulled again. A pull that is late parks every reader of its keys, and one that fails
evicts them, even if only the newcomer needs its epoch.

**Fix.** A snapshot's fill is not kept if, when it began, it already lacked a change that has to be pulled, to a key that a resident result reads
(`decline_repeated_pulls` in `view/src/maintain/mod.rs`). Its readers still get their answer. A change that comes *during* a fill, of any kind, has
[a fix of its own](x70-a-slow-fill-evicted-other-readers.md).

**Test.** `crates/sim/tests/sim/loads.rs`, `an_old_snapshot_does_not_cost_others_the_keys_that_they_share_with_it`.

**Cost.** Such a key becomes resident only at its next read from after the write.
