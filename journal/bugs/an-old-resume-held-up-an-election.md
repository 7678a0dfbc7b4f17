# A resume of long ago held up an election for 15 s

**How it showed.** By reading, and then in a test. A shard had once been resumed. One replica missed an election, a second restarted, and the leader died before that one had its vote back in full.
Writes waited until the first had had no leader for 15 s.

**Cause.** [A replica that suspects a fork](a-late-node-stopped-the-majority.md) refuses a recovering candidate. It suspected any log that ended in a later term than its own, which one missed election is enough for.

**Fix.** The candidate's log must end over 64 terms after the last that had a leader (`replica/src/replica/fork.rs`). Leaps are spread over a million terms, so nearly all forks still do.

**Test.** `crates/replica/src/tests/resumes.rs`: `an_old_resume_does_not_hold_up_a_restarted_replica_that_alone_can_lead`.
