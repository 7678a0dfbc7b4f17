# Old disks under most of the sequencer's voters started a second history

**How it showed.** On eight nodes, three voters that were a minority of every shard came back on disks from seconds before. A table made meanwhile was
gone with its acknowledged rows. Under load, nodes died of `spans are contiguous`, and others gave answers that fit no prefix of the writes.

**Cause.** An old log looks whole, and nothing but the voters' disks was asked. The sequencer made new epochs under numbers that it had used, and frames did
not say which history they were of.

**Fix.** Every node keeps a copy of its state in its log, and the latest epoch that its shards' entries depend on, which travels with them (`epoch/src/witness.rs`,
`replica/src/notes.rs`). A leader that lacks a majority of voters who were up all along asks every node (`sequencer/inquest.rs`). If one is further on, the ledger
is rebuilt from the latest copy and from the end of each shard's log, in a new range of epochs (`rebuild.rs`). Nodes that have restarted run their shards for
that, and serve no client. Each leader marks its epochs, and a frame or a request of another history is refused (`history.rs`); a node that comes late has the
sequencer rebuilt then. It stops only if both sides have changed the catalog. What it cannot decide is in docs/failures.md.

**Test.** `crates/sim/tests/sim/histories.rs`: `nodes_that_stayed_up_make_up_for_old_disks`, `nodes_that_lost_power_too_make_up_for_old_disks`,
`writes_across_shards_stay_whole_whenever_the_disks_go`, `a_witness_that_comes_late_is_still_heard`, and
`two_histories_that_both_changed_the_catalog_are_kept_apart_until_an_operator_chooses`, among others. `crates/epoch/src/sequencer/rebuild/tests.rs` has each case of an open transaction.

**Cost.** A new leader takes one more round trip; after a restart of most voters, up to 3.5 s if most of some shard is missing. A block of a sequence takes an epoch. Each node
syncs its catalog after DDL, and every 10 s under writes, so roles' password verifiers are now on every disk. Frames, Raft packets and log writes grow by 10 to 40 bytes. A rebuild builds
every index again. Older data directories open; an older version cannot open one that this has run on.
