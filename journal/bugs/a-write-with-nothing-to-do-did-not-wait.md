# A write with nothing to do did not wait

**How it showed.** The check from outside paused nodes at random, and a pool missed a row whose `INSERT` had been acknowledged, 9 times in 25 s. Each time the acknowledged
statement was an `INSERT … ON CONFLICT DO NOTHING` in a transaction, which had found the row of another that was still waiting for the paused node.

**Cause.** A `COMMIT` with no ops returned at once, as a reader's does. The row that it had seen was in an epoch that had not settled. The same statement alone already waited.

**Fix.** A transaction that has run any statement that writes is acknowledged like a write, once its session's epoch has settled (`gateway/src/session/control.rs`). That costs nothing when it has.

**Test.** `crates/sim/tests/sim/leases.rs`: `a_write_that_finds_its_work_done_waits_until_that_shows_everywhere`.
