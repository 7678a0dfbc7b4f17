# A late replica was erased with writes that its shard had lost

**How it showed.** In the simulator. After `--accept-data-loss` a shard went on from 300 rows while the node with 600 was down. When that returned, its replica was released and erased.
If it was still a voter, it was overwritten instead.

**Cause.** Only the shard's log showed that the two histories had parted, and that part had been discarded. Also, only entries that the late replica knew to be committed were compared,
and a power cut makes it forget most of that.

**Fix.** As a loss is accepted, a shard's term leaps by over 2^32, which nothing else does. A replica that applies an entry so much later than the one before keeps both with its state, and snapshots
carry them (`replica/src/leaps.rs`). A late replica whose log is better than the one that the shard went on from stops its node with `Two histories`, be it offered entries, a snapshot or its release.
A spare is released only if a leap shows that it has nothing more. One of another history altogether, as when its shard was split off twice, is kept.

**Test.** `crates/sim/tests/sim/latecomers.rs`: `a_better_log_is_not_erased_although_the_shard_has_discarded_that_part_of_its_own`,
`a_snapshot_replaces_a_late_voter_only_if_that_has_nothing_that_the_shard_lost` and `a_late_log_is_kept_although_it_has_forgotten_what_it_committed`.
That others still go: `a_late_spare_that_has_nothing_that_the_shard_lost_is_released`. That one of another history stays: `a_late_child_of_a_split_that_was_lost_is_not_erased`.

**Tried since.** On real processes: losses under load with splits, kills and DDL, a backup and restore of what was left, an upgrade, and the flag left on through kills and splits.
Random seeds with the flag left on [stopped nodes for a mere restart](a-restart-under-the-flag-stopped-a-node.md). A `resume` without the flag [had the same bug](late-log-was-erased-after-a-resume.md).
Only the sequencer's term is packed with anything else, and it does not take this leap.

**Cost.** A node that was missing while a loss was accepted also stops for entries that were never acknowledged, since nothing tells them apart. A shard that has been restarted under the flag has
one more key in the store and in its snapshots, and sends spares one more kind of message. A loss that was accepted under an earlier version has left no such note.
