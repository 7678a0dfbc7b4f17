# A relayed `COPY` was complete before its commit

**Found by** the fault test `crash_of_postgresql`, in one run of several.

**How it showed.** A `COPY` of 20 rows through a node, begun as PostgreSQL shut down, was reported as done. No row of it was there afterwards.

**Cause.** A message behind a `COPY` waits for its replies ([re1](re1-any-login-read-any-cached-table.md)), and the node sends a `Flush` to get them. So the client was shown the `CommandComplete` before its `Sync`, which commits, had even been sent on.
PostgreSQL keeps that message in its buffer until after the commit, and tokio-postgres takes it for the end of a `COPY`. The gap lasted for as long as the result waited for the caches.
The `Flush` that runs a batch whose `Sync` is late had the same effect on any write.

**Fix.** The last completion that a `Flush` of ours has brought is kept back until its batch ends or the client flushes. It is dropped if PostgreSQL ends the session first.

**Test.** `crates/tributary/tests/process/follow/completions.rs` holds the commit in a deferred trigger. Two of its three tests fail without the fix. The third shows that a client's own `Flush` still gets the reply.

**Cost.** None in round trips. A notice of such a commit waits for its end.
