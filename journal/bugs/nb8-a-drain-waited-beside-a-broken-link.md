# nb8: a drain waited beside a broken link

**Who found it.** An outside test with one broken link among four nodes.

**How it showed.** `drain` did not return for as long as the link was broken, although all nodes took writes.

**Cause.** There were three. Only a leader sends a replica, and it did not make way if it could not reach the newcomer. The command asked each leader directly whether it was rid of the node.
And a node that is cut off from one of its leaders is never `up`, so it was given no replica at all. The test of the first two fixes found that one.

**Fix.** While replicas have to move, the sequencer's leader asks late newcomers and recovering nodes which of their mates they reach (`fleet/src/moves.rs`). A group that has both ends of a broken link is then led by
a third node. That question, and the command's, go round by other nodes if need be (`Host::call_any_way`).

**Considered.** A leader could hand over whenever its newcomer is silent. It cannot tell a broken link from a dead node, and the placement would hand the group back.

**Test.** `a_drain_ends_whichever_link_is_broken`, in the simulator's `links.rs`.
`a_node_that_lost_its_disk_during_a_move_is_up_only_once_it_has_that_replica` used this bug to keep a replica from its node. It now also keeps the node from finding a link that works, and asserts the same.

**Cost.** One question a second to each such node. With nothing to move, leaders stay where they are, and the node that is cut off stays `recovering`.
