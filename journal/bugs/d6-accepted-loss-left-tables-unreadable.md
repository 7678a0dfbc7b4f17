# After `--accept-data-loss`, nothing could be copied out

**How it showed.** Two of a shard's three disks were lost, and the third was old. If a write across shards had been under way, every scan failed with
`a position names no prepare`. If the shard had split meanwhile, the nodes never came up.

**Cause.** Empty entries took the places of the lost ones, but the sequencer still knew what those had done. It listed prepares that the shard lacked, and a child that the shard had never borne.
Likewise the shard held prepares whose outcomes the sequencer had forgotten, and so their locks.

**Fix.** A leader that finds nothing at the shard's place in the cut first logs that the entries before are lost (`shard/src/machine/loss.rs`). That settles every pending prepare,
and lets readers pass over a missing one. The leader then makes each lost split again, from the rows that are left, and the sequencer takes the birth of a shard that it knows for no news.

If some disk still has the child, the parent only gives up those keys, or the child's rows would be replaced by older ones. The nodes are asked: going by the placement
deleted the last copy of a child whose own disks were gone. For the same reason a node that has the child takes no snapshot of the parent until that has split again.

**Test.** `crates/sim/tests/sim/losses.rs`: `tables_can_be_copied_out_after_losing_writes_across_shards`, `tables_can_be_copied_out_after_losing_splits`,
`a_lost_split_does_not_replace_a_shard_that_has_survived` and `a_lost_split_keeps_the_rows_of_a_shard_that_has_not_survived`.
The third also fails if a node that has the child takes its parent's snapshot too early.

**Cost.** Two more kinds of entry in a shard's log, and one more key in its state. They are written only after a loss has been accepted.
