# A dropped role wrote through a node that had not heard

**How it showed.** A node was cut off for a second, and counted as down. `DROP ROLE` returned on another. The role then
sent an `INSERT` to the first node, the link healed, and the write was acknowledged.

**Cause.** [The login was checked](s4-dropped-role-committed.md) only against the node's own catalog. The sequencer
stops waiting for a node after 0.8 s, but that node takes writes for 2 s, and repeats them until their deadlines.

**Fix.** Each node notes the last version of the catalog in which a role lost rights (`epoch/src/revocations.rs`). Once
any node has been down since then, a shard's leader refuses writes and prepares that were sent under an earlier one.
The change returns only when every shard with a majority has logged it, so no leader is left that has not heard.

**Test.** `crates/node/tests/migrations/meanwhile.rs`:
`a_node_that_has_not_heard_that_a_role_is_dropped_commits_nothing_for_it`.

**Cost.** Dropping or lowering a role takes a round trip to every shard. While a node is down, other roles' writes that
are on their way at that moment may get `40001`. No format changed.
