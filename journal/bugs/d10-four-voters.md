# The sequencer had too few voters for its shards, or an even number

**How it showed.** With `--replicas 7`, three dead voters stopped all writes although every shard had its majority. In a cluster that had shrunk from five nodes
to four, a clean restart beside a dead node stopped them for good.

**Cause.** The sequencer had at most five voters, and lost one only if that was leaving. Four survive no more failures than three, and a farewell is for three.

**Fix.** It has seven voters if shards have six or seven replicas, and the planner drops a voter that is one too many (`fleet/src/placement.rs`). With three
replicas it still has five, and three dead voters still stop writes: any majority of a group does.

**Test.** `crates/sim/tests/sim/majorities.rs`: `the_sequencer_survives_as_many_deaths_as_a_shard` and
`a_cluster_that_shrank_to_four_takes_a_clean_restart_beside_a_dead_node`.

**Cost.** With six or seven replicas, an epoch waits for four disks and not three.
