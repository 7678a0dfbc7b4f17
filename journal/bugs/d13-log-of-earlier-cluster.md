# A log left over from an earlier cluster was applied

**How it showed.** A node with no `store`, but an earlier cluster's `raft`, joined the new cluster and served the old one's rows.

**Cause.** Only the store's charter had the cluster's id. Both logs were in term 1, so Raft took them for the same.

**Fix.** The id is written into the log itself, after the charter and before any group opens. A node refuses to start, changing nothing, if the log's
id is not its charter's, or not that of the cluster that it is about to adopt. A log of an earlier version is stamped at its first start if its store
is beside it, and is refused if not.

**Test.** `crates/fleet/tests/cluster/lifecycle.rs`: `a_log_of_another_cluster_is_refused_beside_any_store`.

**Cost.** One more key in the log; earlier directories open. `init` no longer founds a new cluster over a log whose store has gone.
