# A short cut ended a drained node that was serving clients

**How it showed.** Seed 1003505121: "writes fail, long after the faults". A drained node was cut off for 1.1 s. The network healed, and every node took it for `up`.
It was called down 57 ms later, and retired 4 ms after that. It heard so at once and stopped, under a client's write. No answer was wrong.

**Cause.** A drained node was retired as soon as it was called down. That verdict comes after 0.8 s of silence, and a running node overturns it by objecting.
Retirement cannot be overturned, and left it no time to object.

**Fix.** It is retired only once the membership has shown it as down for 1.5 s (`fleet/src/balancer.rs`). The time counts from the commit, not from the leader's decision,
which a slow disk can keep from the node for longer than that. A new leader counts afresh. A node that stays away longer is retired as before, and stops when it hears of it.

**Test.** `crates/sim/tests/sim/operations.rs`: `a_drained_node_that_is_cut_off_for_a_moment_goes_on_serving` and `a_slow_sequencer_gives_a_drained_node_as_long_to_come_back`.
The second also fails if the time counts from the decision.

The second was itself wrong at first. Syncs of two seconds cost the sequencer its leader, and it wrote as soon as it had made the disks quick, while slow syncs were still under way. On most network seeds that write
was rightly refused. It now waits four seconds first, after the cuts have been judged. A review found that on each of four seeds it passes, and still fails with no wait before retirement, and with the time counted from the decision.

The fix moves the seed's schedule, since it delays an earlier retirement too. So the seed was also run with the wait for the last one alone. Its log was the same up to
the line that had retired the node. The node was `up` again 184 ms after it was called down, and the seed passed.

**Cost.** A drained node that is stopped stays in `status` for 1.5 s longer. Until then it is still drained if it starts with an empty directory, and in front of a PostgreSQL
it still [counts in an outage](../../docs/follow.md). `drain` takes no longer.
