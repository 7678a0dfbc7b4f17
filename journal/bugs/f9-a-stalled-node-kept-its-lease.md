# In front of a PostgreSQL, a node that had stalled missed a commit that was answered

**How it showed.** A node was stopped, a write was made through another, and the node was woken. In 12 of 14 rounds its cache gave the value from before.

**Cause.** A commit's reply waited for its epoch to settle. Settling leaves a silent node behind after 150 ms, and that node's lease runs for up to a second.

**Fix.** The pulse also names the newest *unanimous* epoch, which every node shows unless it trails or has been silent for a second (`epoch/src/relay/absences.rs`).
A commit's reply waits for that, or for a second as before. A node stops trailing only on an answer from the root, and one that cannot get it does not use its caches.

**Test.** `crates/tributary/tests/process/follow/operations.rs`: `a_commit_waits_out_the_lease_of_a_node_that_has_stalled`.

**Cost.** When any node dies, stalls or is cut off, commits wait for up to a second, once. Before, only the follower's failure cost that. The pulse has a new field.
