# A node that alone could not reach PostgreSQL served old rows to a revoked role

**How it showed.** With only the follower's link cut, it served a revoked role for seven seconds after the other nodes had
acknowledged a write and the `REVOKE`.

**Cause.** Each node decided by itself that PostgreSQL was gone, and that old answers were better than none.

**Fix.** It now asks the other live nodes, and serves without a lease only if, with itself, most have no sign of PostgreSQL, and
none that has answered by then has one.

**Test.** `crates/tributary/tests/process/follow/access.rs`, `a_node_does_not_decide_by_itself_that_postgresql_is_gone`.

**Cost.** Nodes have a new request, `follow.reach`. One that has lost both PostgreSQL and most of its peers no longer serves
cached reads.
