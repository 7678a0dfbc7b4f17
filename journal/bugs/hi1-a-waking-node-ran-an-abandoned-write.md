# A node that woke ran a write whose client had left (hi1)

**Found by** an outside review of faults under load.

**How it showed.** A client timed out on a paused node, and wrote again elsewhere. The node woke, read the first write from its socket, and ran it on top.

**Cause.** A short statement is carried out even if its client has closed the connection, however long ago that was.

**Fix.** A connection that was closed while the process stood still is not read, and its statement is dropped (`host/src/workers/stalls.rs`). That is below the protocol, so it covers relayed sessions too.
Refusing every write behind a close was not chosen: a client that has only finished sending looks the same, and is owed its answers.

**Test.** `crates/tributary/tests/process/stalls.rs`, which failed before. It does not cover relayed sessions.

**Cost.** A thread that wakes 20 times a second. A client that finishes sending across a stall of 250 ms loses its connection.
A client that gives up without closing its connection is not noticed.
