# A node that stopped cut a `COPY` short (cr11)

**Found by** an outside test of transactions and sessions.

**How it showed.** `SIGTERM` closed the connection of a load that needed one more second.

**Cause.** A `COPY` that waited for data counted as idle.

**Fix.** It gets the time that other statements get. One that outlasts that still loses its connection, with no count of its rows.

**Test.** `crates/node/tests/isolation/endings.rs`, which failed before.

**Cost.** A stop can take its whole allowance.
