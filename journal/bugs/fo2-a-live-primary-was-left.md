# The cluster left a live primary for a host that lacked its writes (fo2, fo3, fo4, fo21, fo13)

**Found by** an outside review of following.

**How it showed.** With a promoted copy among the URL's hosts, the cluster went there for good when the primary refused its login (fo2), restarted (fo3), or was out
of one node's reach (fo21). Rerunning `follow` while the new primary restarted went back to the old one (fo4). A follower that was waiting for its slot never took up a new address (fo13).

**Cause.** Any one error counted as proof that the primary was gone, and any later timeline as its successor. `follow` compared no histories.

**Fix** (`follow/src/failover.rs`).

- The cluster moves by itself only when its server says that it is a standby, on the very timeline of the one host that was promoted. That server then takes no write, and holds none
  that the other lacks. Otherwise `status` and `TributaryAwaitsFailover` call for the operator.
- `follow` keeps a server that the URL names and that answers at all. It leaves one that the URL names only for a timeline that forks at or after where the follower saw the log end, and never goes to an earlier timeline.
  The catalog stores the timeline together with the address.
- `follow` refuses to leave a running primary while a node is out of reach. A session on the old address ends before its next reply is passed on, even in a pipeline.
- The follower starts again whenever the address changes.

Not chosen: moving unasked when the fork is after the last commit that any node saw. Nodes do not learn where a relayed commit lies in the log, and a node that is cut off goes on relaying by design. So that proof cannot be had.

A test of this fix broke its first version twice. That took the timeline from the lineage, which is old until a stream begins (fa2). It also went by how far the stream was applied,
which is far back while the stream stands (fa3). Now a primary that has run unwatched is left only by a URL without it.

**What remains.** If a node and the old primary are cut off together, and the operator moves the rest, that node writes to the old primary until it hears. `follow` names the node, and says to keep the server stopped.
The follower looks at the log ten times a second, so that guards against a rerun, and does not prove an asynchronous standby whole.

**Cost.** After a primary's crash, a URL of several hosts no longer fails over until an operator or a hook runs `follow`, or the old primary rejoins as a standby.

**Tests.** `follow/moves.rs`, and `a_follower_that_waits_for_its_slot_takes_up_a_new_address`. Two tests of `follow/failover.rs` relied on the unasked move. They now run `follow`, and keep their assertions.
