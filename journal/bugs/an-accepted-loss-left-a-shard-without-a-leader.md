# After `--accept-data-loss`, a shard could still not elect a leader

**How it showed.** The only disk left of a shard was from before its other replicas had moved, or no disk was left at all. Every node was restarted with the flag.
The shard's nodes never came up, and no table could be scanned, so the rows of the other shards could not be copied out either.

**Cause.** A replica is elected by the seats that its log remembers, and those nodes had given up their replicas. A blank replica remembers none, and waits to be contacted.

**Fix.** With the flag, a node that has a recovering replica asks every node what it holds (`fleet/src/salvage.rs`). If the best log cannot be elected under its seats, it takes
itself for the only member, in a far later term, and then seats the others as usual. If no disk has the shard, and no ancestor has its rows, it is founded again, empty.
A sequencer with no disk left is founded again too, from what the other nodes remember, and looks for the shards' leaders on every node.
A shard does neither while a node that is not draining has not answered.

**Test.** `crates/sim/tests/sim/losses.rs`: `a_disk_from_before_the_other_replicas_moved_is_enough_to_go_on_from`, `the_other_shards_can_be_copied_out_when_one_has_no_disk_left`,
`a_sequencer_is_rebuilt_from_a_shard_that_is_not_where_it_was_placed` and `the_last_disk_can_be_copied_out_when_the_sequencer_has_none_left`.

**Cost.** One more message between nodes. It is sent only under the flag, or to make a lost split again.
