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

## A waiter that was cut off ended up to 1.5 s late

**How it showed.** The history check's Deadline failed under seed 50019 (1.09 s over), and now and then in `clean_stop_beside_a_laggard` (1.49 s). In the second, the statement had begun a few
milliseconds before its node was cut off. Two such statements ended in the same 3 ms, and a third a second sooner.

**Cause.** Two stretches of the outage were taken for a queue. The row's leader was on the waiter's own node, and went on replying until it stepped down, 0.5 to 1 s later.
Then its silence took 0.4 s and a tick to count as one. The third statement's leader was elsewhere, so it had only the second.
We first suspected the second for which a release waits for its receipt, but that ends at the deadline.

**Fix.** A wait is no queue while the node cannot show that it is current, which its lease tells. And once a wait is found to be none, the time since the
last sign of health is taken back (`Tenancy::judge_waits`).

**Test.** `tenancies.rs`: `a_waiter_whose_node_is_cut_off_ends_at_the_default_timeout`.
