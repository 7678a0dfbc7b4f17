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
the fix could break: herds on guests, hot guests beside a cold scan, a drain, and a node that never returns. At first a newcomer had to
beat the worst *guest* wherever guests filled the memory, so hot guests kept warm keys out of a node full of cold ones, even after the
return. It now has to beat the worst of either rank (`hot_guests_do_not_keep_warm_keys_out_of_a_memory_that_is_full_of_cold_ones`).

**Cost.** A 32nd of the view budget stays free for guests, so a full node holds about 3% less. On a full node the dead one's keys get only
that room, so more of them miss during an outage. One that is larger than that room is not kept until its owner is back or the five
minutes are over, and those start again each time that the owner has been fit. No format or protocol changed.

**Not fixed.** The real scenario has not yet met all its bars. In two pairs of runs on an overloaded machine, an
early form of this fix took the fall in hits from 33.4 to 13.3 points and from 18.5 to 10.3, against a bar of 1. The final form has had one run,
at `de358ba`, on 16 cores beside other tests, 95% full and not overloaded at first: no hit was lost and no resident key refused, but the worst p99 was 41.5 times the usual, against
a bar of 2, and reads never came back within their limit. The old code has had no run like it. For the p99, see [failover](../failover.md).
