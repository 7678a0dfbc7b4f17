# A relayed `COPY` was complete before its commit

**Found by** the fault test `crash_of_postgresql`, in one run of several.

**How it showed.** A `COPY` of 20 rows through a node, begun as PostgreSQL shut down, was reported as done. No row of it was there afterwards.

**Cause.** A message behind a `COPY` waits for its replies ([re1](re1-any-login-read-any-cached-table.md)), and the node sends a `Flush` to get them. So the client was shown the `CommandComplete` before its `Sync`, which commits, had even been sent on.
PostgreSQL keeps that message in its buffer until after the commit, and tokio-postgres takes it for the end of a `COPY`. The gap lasted for as long as the result waited for the caches.
The `Flush` that runs a batch whose `Sync` is late had the same effect on any write.

**Fix.** A completion that no `Flush` of the client's has followed is kept back until its batch ends, the client flushes, or PostgreSQL has more to say. It is dropped if PostgreSQL ends the session first.
The first fix kept back only the last reply to a `Flush` of ours. A test of it got past that with a `Close` behind the `Execute`, a pause inside the `Sync` (rd1), a batch with `CREATE CACHE` (rd2), and a witness that overflowed PostgreSQL's buffer (rd3). It also held back the commit's notices (rd5).

**Test.** `crates/tributary/tests/process/follow/completions.rs` holds the commit in a deferred trigger. The tests of the `COPY`, the late `Sync` and the notice each failed before their fix. The fourth shows that a client's own `Flush` still gets the reply.

**The last two.** The tag of a statement of Tributary's that ends a simple query (rd2) now takes the same way as PostgreSQL's. Rows (rd4) are kept back only in a batch that has had a `Flush` of ours, and only up to the 8 KiB that
PostgreSQL itself would have buffered, so no other result is streamed differently. The tests are the last two of that file.

**Cost.** A copy of each completion.
