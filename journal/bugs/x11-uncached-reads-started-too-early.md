# An uncached read on a healthy node could miss an acknowledged write

**How it showed.** On ten healthy nodes, 55 of 91,590 uncached reads lacked a write that had been acknowledged on another node before they were sent.

**Cause.** An epoch settles when all nodes have reported it done, and the writer's node may hear that first. A hit is answered at the epoch that its node is
done with, but an uncached read, a snapshot and a miss that was sent to its owner started at the last epoch that their node had *heard* to be settled.

**Fix.** Every client's read starts at the epoch that its node has reported done, or later (`Cluster::shown`).

**Test.** `crates/sim/tests/sim/pools.rs`: `reads_that_no_resident_result_serves_start_at_what_the_node_has_reported_done`.

**Cost.** Such a read may name an epoch that another node's replica is a moment short of, and then waits for it or asks another.
