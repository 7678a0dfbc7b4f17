# A rebuild of the sequencer used up a small sequence

**How it showed.** A `smallserial` with 700 numbers left gave `2200H` after the sequencer had been rebuilt.

**Cause.** A rebuild skipped at least 1,024 numbers of every sequence, in case a block had been drawn that no node remembered.

**Fix.** A block is now [remembered before it is used](lone-ddl-rested-on-the-sequencers-disks.md), so the skip is only a margin. It takes at most one in 64 of the numbers that are left.

A rebuild still waits for a leader of every shard. That loses nothing and answers nothing wrong, and it cannot be done without: only the missing shard may know how a write across shards ended.

**Test.** `crates/sim/tests/sim/histories.rs`: `a_rebuild_does_not_use_up_a_small_sequence`.
