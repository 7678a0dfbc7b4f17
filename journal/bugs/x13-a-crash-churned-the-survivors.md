# A crashed node's keys pushed out the survivors' own

**How it showed.** `bench crash --nodes 5` at 93% full once lost 9.9 points of the survivors' hits, against a bar of 1. In the simulator,
two full survivors lost 408 of their 1,328 keys as soon as the dead node's hotter keys were read.

**Cause.** All results competed by score alone. A dead node's hot keys beat the survivors' cooler ones, and so did the copies that its
clients made on the node that they moved to.

**Fix.** While a node is down, recovering, slow or being handed its keys back, a newcomer is a *guest* unless this node would own it with
nobody away (`view/src/serve/guests.rs`). So is a key whose owner has just stopped answering. Guests have a bar of their own, and are
evicted first once they have taken the room that is kept for them (`maintain/tidy.rs`). A node that is drained, or has been away for five
minutes, is no longer waited for, and its keys are then their heirs' own.

**Test.** `crates/sim/tests/sim/guests.rs`: `a_crash_and_a_return_cost_the_survivors_none_of_their_keys`. The others there guard what
the fix could break: herds on guests, hot guests beside a cold scan, and a node that never returns.

**Cost.** A 32nd of the view budget stays free for guests, so a full node holds about 3% less. On a full node the dead one's keys get only
that room, so more of them miss during an outage. No format or protocol changed.

**Not fixed.** The scenario's other bar, twice the usual p99 in every second, is not shown to be met: see [failover](../failover.md).
