# A late replica was erased after a `resume` on old disks

**How it showed.** In the simulator. All disks but a missing node's went back from 600 rows to 300, and an operator said that they were current. When that node returned, it was overwritten,
where the runbook said that it would stop.

**Cause.** As [after an accepted loss](late-log-was-erased-after-a-loss.md): only the shard's log showed that the histories had parted, and that part had been discarded.

**Fix.** A shard keeps the shorter leap of a `resume` with its state too (`replica/src/leaps.rs`). A late voter or spare stops if it has committed another entry in that place.

It does not stop for entries whose commit a crash has made it forget, which [it sets aside](a-late-node-forgot-what-it-had-committed.md).

**Test.** `crates/sim/tests/sim/latecomers.rs`: `a_late_log_is_kept_long_after_a_resume_on_an_old_disk`. That others still go: `a_spare_that_missed_a_harmless_resume_is_released`.

**Cost.** A shard that has been resumed has one more key in the store and in its snapshots, which grows by a few dozen bytes each time.
