# A batch's end depended on its packets (cr8, cl9, cl11)

**Found by** outside tests of sessions and of drivers.

**How it showed.** If the next message came late, a `COPY` committed without the rest of its batch, and a write with its token failed with `25001`.

**Cause.** Whether `Sync` came next was asked only of the bytes that had arrived.

**Fix.** Such a message is not handled until a later one tells, or the client asks for its replies with `Flush`. PostgreSQL sends no reply before then either.

**Test.** `crates/node/tests/isolation/batches.rs`.

**Cost.** A look at the portal for each `Execute` that follows a write in its batch.
