# `safe to stop` was said beside a replica that was far behind

**How it showed.** A node was paused while 600 MB were written. A moment after it woke, with none of that on its disk, it was `up`, and the others were
safe to stop. Stopping one then stopped writes until the shard had been copied.

**Cause.** A node was `up` if none of its replicas was recovering from a restart. One that had only been paused, cut off or slow was never held against anything.

**Fix.** A node holds its synced logs against the cut of an epoch, and then takes a newer one (`fleet/src/lag.rs`). If one takes 2 s it is `recovering`, until one
takes under 1 s. It tells the sequencer which epoch it has reached, and is `up` only if that is from after it was last down: a node that wakes reads old frames first.

A boot that has not yet been `up` also waits for the replicas that it is joining, and for its shards' splits to be reported. Its disk may be empty, and a leader may have
made it a voter without the sequencer's knowing.

**Test.** `crates/sim/tests/sim/operations.rs`: `a_node_that_was_away_counts_only_once_it_has_caught_up`, `a_node_that_falls_behind_while_it_is_in_touch_stops_counting` and
`a_node_that_lost_its_disk_during_a_move_is_up_only_once_it_has_that_replica`. For an unreported split, `a_node_that_lost_its_disk_is_not_up_before_a_split_has_been_reported`.

**Cost.** A node is `up` a few tenths of a second later, and after a restart during a move only once that replica is copied. A node that lags is `recovering`,
so it is given no replicas, and its keys go to others meanwhile. A node's report of its state has one more field.
