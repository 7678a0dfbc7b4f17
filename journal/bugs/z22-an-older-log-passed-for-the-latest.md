# An older log beside the latest store passed for the latest

**How it showed.** Three nodes were killed, and each was given an older copy of its `raft` directory, as by volumes that are rolled back. They served,
147 of 287 acknowledged rows short. A node alone did the same if the older log still had all that its store had flushed.

**Cause.** The [mark](damaged-end-of-log.md) that says how far a log had got is in the log's own directory, and went back with it.

**Fix.** The mark has a twin, `store/log-end`, which is signed with the log's seal so that it says nothing of another log. A log that ends before it has
fallen short, like one that was cut: a node alone [refuses to start](z20-a-lone-node-started-without-its-log.md), one with peers catches up, and most voters together
[stop](z21-logs-that-all-fell-short-went-on.md). The twin is in the store so that a `raft` and a `store` that were copied together still belong together.

If both go back together on every node, nothing is left that knows of a later time, and no node can notice. Nor can one whose store was last used by an earlier version.

**Test.** `crates/tributary/tests/process/directories.rs`: `a_node_alone_notices_an_older_log_that_has_all_that_its_store_has`, and
`majorities.rs`: `nodes_that_all_have_older_logs_beside_their_stores_do_not_go_on`.

**Cost.** One more unsynced write of 20 bytes for each batch, and up to four more small syncs a second that no write waits for. Two older logs of three now need
`--accept-data-loss` even if the third has everything, as two that were cut do. Earlier directories open.
