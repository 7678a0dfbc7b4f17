# `statement_timestamp()` was the time of its first use (us3)

**Found by** an outside check of drivers.

**How it showed.** An `UPDATE` stored a time from after its wait for a lock. In a lone statement, it differed from `now()`.

**Cause.** The clock was read when the call was first evaluated.

**Fix.** The session reads the clock when a statement's message arrives. The answer is the later of that and `now()`, so the two are equal in a transaction's first statement.

**Test.** `crates/node/tests/sessions/starts.rs`.

**Cost.** One reading of the clock for each message that is not a hit.
