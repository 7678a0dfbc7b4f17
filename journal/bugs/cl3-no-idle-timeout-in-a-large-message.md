# The idle timeout spared a client in a large message (cl3)

**Found by** an outside test of transactions and sessions.

**How it showed.** A client that fell silent half way through 200 kB kept its locks.

**Cause.** That read had no timeout.

**Fix.** Each piece is read under the idle timeouts.

**Test.** `crates/node/tests/isolation/endings.rs`, which failed before.

**Cost.** None known.
