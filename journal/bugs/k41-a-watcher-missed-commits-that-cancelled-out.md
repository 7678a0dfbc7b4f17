# A watcher missed two commits that cancelled out around a relayed read (K41)

- **Found by:** the design of [watches](../watches.md), which admitted it.
- **How it showed:** a row was inserted, read through PostgreSQL, and deleted. No notification came, so the client showed the row for good.
- **Cause:** the follower applied both commits as one write, whose net change was nothing.
- **Fix:** a node notes the key of each relayed read of a cache's query (`relay/glimpses.rs`). After a barrier it asks the follower when commits to those tables were last merged.
  If that was since the read's transaction began, the key's watchers on every node are told. Without that question, a client whose reads are always relayed would be told without end.
- **Not chosen:** applying commits singly shows states that PostgreSQL never had ([x21](x21-caches-ordered-commits-otherwise.md)). Telling all watchers of each merge would tell them constantly under load.
- **Test:** `commits_that_cancel_out_around_a_relayed_read_are_told`.
- **Cost:** each relayed query is routed once more, unmeasured. Beside writes, a relayed read may bring a needless notification, and a node that has such reads calls every other up to four times a second.
- **Since:** a cursor's query counts too, and so does a statement that SQL prepares or executes (`relay/indirect.rs`). The arguments of the latter are not read, so all its cache's watchers are told. The same test has these forms.
- **What is left:** a query inside a function is never seen. A node that fails just after the read tells nobody.
