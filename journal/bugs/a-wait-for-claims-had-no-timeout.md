# A wait for a new leader had no timeout

**How it showed.** In the history check, plain writes took 7 to 9 s during faults, with a default `statement_timeout` of 5 s.

**Cause.** The default timeout stood still during any call for a lock. That took in elections, a new leader's wait for claims, and the wait for a grant's epoch.

**Fix.** It stands still only while the question is before a leader that answers and has put nothing off (`Locker::is_queued`). The statement looks
at that every 50 ms, and the flag may be 0.1 s behind. Waits for advisory locks are left out: a standby waits for days, and would add up every election.

We first meant to count only the time that a search for deadlocks had shown to be behind a holder. But those come up to a second apart,
and a statement with many short waits would have got no credit at all.

**Tests.** `crates/sim/tests/sim/tenancies.rs`: `only_the_time_behind_a_holder_is_left_out_of_the_default_timeout`.
`crates/shard/tests/cluster/lock_faults.rs`: `the_wait_for_a_dead_leaders_claims_is_short_and_is_no_queue`.

**A sibling.** The error of a cancelled statement that held no lock yet did not wait for the leaders to hear that it had left
their queues. Another's `NOWAIT` could then be refused. Now it waits. `a_wait_can_be_cancelled`, in `crates/node/tests/isolation/waits.rs`, had passed by luck.
