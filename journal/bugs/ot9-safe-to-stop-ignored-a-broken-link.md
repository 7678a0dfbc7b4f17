# ot9: the one node that joined the other two was `safe to stop`

**Found by** an outside test of the operator's tools.

**How it showed.** With the link between nodes 2 and 3 broken, stopping node 1 stopped the cluster.

**Cause.** `status` counted the nodes that the asked node could reach.

**Fix.** The command has each node call all that it shares a group with (`fleet/src/links.rs`). A majority counts only if one of its nodes has whole links to the rest.

**Test.** `the_node_that_joins_the_other_two_is_not_safe_to_stop`, in the simulator.

**Cost.** One call over each such link for each `tributary status`, which takes up to two seconds beside a silent link or node, where it took up to one.
