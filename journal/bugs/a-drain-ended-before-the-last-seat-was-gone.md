# A drain ended while a group still had a seat for the node

**How it showed.** A node died as a learner, and the move to it was called off. Its drain returned at once. After a power cut in that moment, the shard's three replicas
waited to hear from a node that had been switched off, until `tributary resume`.

**Cause.** The membership lists only voters. The drain took it on trust that a group which is up removes a learner's seat in time.

**Fix.** A drain's last step asks the nodes (`fleet/src/seats.rs`). It ends once the leader and a majority of every group have synced a membership without the node,
and have no goal that names it.

**Test.** `crates/sim/tests/sim/operations.rs`: `a_power_cut_as_a_drain_ends_leaves_nobody_waiting_for_that_node`.

**Cost.** A drain takes a few tenths of a second more, and one more message between nodes. That of a node which is already forgotten now also waits for a majority of every group.
