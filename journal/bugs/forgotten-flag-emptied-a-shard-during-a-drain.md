# A forgotten `--accept-data-loss` emptied a shard during a drain

**How it showed.** In the simulator, with one replica of each shard and the flag left on. A node was paused while it was being drained. Its shards were
founded again, empty, on the nodes that they were moving to, and their rows were gone although no disk had been lost.

**Cause.** Shards are restarted only once every node has said what it holds, but no draining node was waited for, even if it still had a replica.

**Fix.** A draining node is waited for by each shard that has yet to leave it (`Stock::is_whole`, `fleet/src/salvage.rs`).

**Test.** `crates/sim/tests/sim/losses.rs`: `a_shard_is_not_given_up_while_the_nodes_that_it_is_leaving_are_slow`.

**Cost.** If such a node is really gone, its shards wait until something answers at its address, as for any other node.
