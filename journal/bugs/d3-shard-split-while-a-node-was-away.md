# A shard that was split off while a node was away stayed stopped

**How it showed.** One of three nodes was paused through a split, and another then died. The new shard never recovered, and `resume` said that the paused node
had lost data.

**Cause.** That node got the parent as a snapshot, so it never applied the birth. The child opened blank, waited for every member, and counted as lost.

**Fix.** A child whose birth came after this boot had recovered in its parent is newborn, however the node learnt of it (`Replicas::introduce`). And a group
of which a node has nothing counts as lost only if the node's log was blank or damaged and it has not been `up` since, so `resume` starts it after a restart too.

**Test.** `crates/sim/tests/sim/majorities.rs`: `a_shard_that_was_split_off_while_a_node_was_away_outlives_another`.
