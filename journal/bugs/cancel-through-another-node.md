# A cancellation through another node was lost

**How it showed.** With the caches behind and the table locked, a read was cancelled through another node than its session's, as
behind a balancer. It went on waiting for the lock. In a cluster that follows nothing, every such cancellation was lost.

**Cause.** That node told only its own connections and PostgreSQL, which had nothing to cancel yet.

**Fix.** A node that does not have the session asks the other live nodes to cancel it, and tells PostgreSQL once one has, all
have answered, or five seconds have passed.

**Test.** `crates/tributary/tests/process/follow/tampered.rs`,
`a_cancellation_through_another_node_ends_a_read_that_has_yet_to_be_relayed`, and `drivers.rs`, `a_statement_is_cancelled_through_any_node`.

**Cost.** A new peer message, `gateway.cancel`. Such a cancellation takes a round trip more, and up to five seconds more if the
session's node is silent. A node that is paused for longer may act on it late, and so fail a later statement with `57014`.
