# After `resume` with an old disk, the returning node differed for good

**How it showed.** `resume` was run while one node was missing and another had an old disk. When the missing node returned, the same query had different
answers on different nodes from then on, and nothing was logged.

**Cause.** The group went on in the next term, which the missing replica might have had too, and Raft checks no entry below a follower's commit index.

**Fix.** A survey that excuses a member, or overlooks a loss, leaps to a random term far beyond. A follower holds the leader's entries and snapshots against
what it has committed, and stops its node at the first that differs (`replica/src/replica/fork.rs`). Its directory may have the only copy of some writes, so
it is left alone, and the message says to move it away.

**Test.** `crates/sim/tests/sim/histories.rs`: `a_node_that_returns_with_writes_that_the_others_went_on_without_stops`.

**Cost.** An operator has to empty that node.
