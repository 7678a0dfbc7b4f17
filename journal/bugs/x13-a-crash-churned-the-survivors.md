# A crashed node's keys pushed out the survivors' own

The rule for guests that is described here [was later deleted](one-slow-node-drained-every-cache.md).

**How it showed.** `bench crash --nodes 5` at 93% full once lost 9.9 points of the survivors' hits, against a bar of 1. In the simulator,
two full survivors lost 408 of their 1,328 keys as soon as the dead node's hotter keys were read.

**Cause.** All results competed by score alone. A dead node's hot keys beat the survivors' cooler ones, and so did the copies that its
clients made on the node that they moved to.

**Fix.** While a node is down, recovering, slow or being handed its keys back, a newcomer is a *guest* unless this node would own it with
nobody away (`view/src/absences.rs`). So is a key whose owner has just stopped answering. Guests have a bar of their own, and are
evicted first once they have taken the room that is kept for them (`maintain/tidy.rs`). A node that is drained, or has been away for five
minutes, is no longer waited for, and its keys are then their heirs' own.

**Test.** `crates/sim/tests/sim/guests.rs`: `a_crash_and_a_return_cost_the_survivors_none_of_their_keys`. The others there guard what
the fix could break: herds on guests, hot guests beside a cold scan, a drain, and a node that never returns. At first a newcomer had to
beat the worst *guest* wherever guests filled the memory, so hot guests kept warm keys out of a node full of cold ones, even after the
return. It now has to beat the worst of either rank (`hot_guests_do_not_keep_warm_keys_out_of_a_memory_that_is_full_of_cold_ones`).

**Cost.** A 32nd of the view budget stays free for guests, so a full node holds about 3% less. On a full node the dead one's keys get only
that room, so more of them miss during an outage. One that is larger than that room is not kept until its owner is back or the five
minutes are over, and those start again each time that the owner has been fit. No format or protocol changed.

The end of a wait for an absent node could once be overslept, if it fell between two readings of the clock. There is now one reading
(`a_wait_that_ends_while_it_is_being_looked_at_is_not_overslept`).

## Their reads were also slow

**How it showed.** With the hits kept, the survivors' worst p99 was still 16 to 34 times the usual on a machine of its own, against a bar of 2.

**Causes.** [Samples of the cores](../failover.md#sampling-the-cores) showed two. A busy node's core often stood idle for several milliseconds while its tasks took 8 ms,
which we take for both workers sharing the other core. And the survivor that got all of the dead node's clients had more requests than it could answer, all in one line.

**Fix.** Workers that poll keep to their own cores (`host/src/workers/cores.rs`). Clients that join a busy node are *latecomers* for five minutes, and have a line of their own, which
gets one turn in four (`queue.rs`). A new client prepares one statement in each turn, and not all that it has sent (`gateway/src/wire/mod.rs`).

**Tests.** In `host/src/workers/tests.rs`, `workers_keep_off_each_others_cores_only_while_they_are_busy` and `a_crowd_that_joins_a_busy_node_does_not_hold_up_its_regulars`.
In `node/tests/sessions.rs`, `a_new_client_prepares_one_statement_in_each_turn`.

**Two bugs of that fix**, found by reading. A node that met damaged data on a busy worker restarted itself from that thread, so the new process had only that worker's cores, by default one,
and one worker (`a_node_that_fails_on_a_busy_worker_can_restart_on_all_its_cores`). And threads that were stuck in long tasks all stayed on their worker's core, with the one that replaced
them (`a_thread_that_is_stuck_in_a_task_is_not_kept_to_its_workers_cores`). Both now get all of the process's cores back.

**Cost.** On an overloaded node a latecomer waits up to four times as long as it did, if most clients are latecomers. If few are, they wait less, and the others up to a third longer. A busy worker cannot leave its share of the cores when another program takes those.
For one node on four cores at 45,000 requests a second, in three runs of each build: beside two programs that never sleep, a count's p99 rose from 1.4–3.2 ms to 4.7–5.3. Three clients with costly
statements finished 29 to 39 of them instead of 42 to 47, while that p99 fell from 3.1–13.6 ms to 0.9–4.1. Three nodes that shared four cores showed no clear change in latency, with or without such programs.
A node with `--no-polling` gets neither of the first two changes. No format or protocol changed.

**Not fixed.** The scenario met every bar in only one run of three. These are all the runs of `bench crash --nodes 5` with the old code and the final one, 94 to 98% full, on 32-core virtual machines.
The old code's were slowed a little by counting or sampling.

| | peak, requests/s | resident keys' usual p99, ms | their worst, ms | times the usual (bar: 2) | fall in hits, points (1) | seconds until all reads are within the limit, away and back (30) |
| --- | --- | --- | --- | --- | --- | --- |
| before | 133,793, found | 1.18 | 22.9 | **19.4** | 0.27 | 1, 14 |
| before | the same, given | 0.66 | 22.0 | **33.6** | 0.07 | 5, 11 |
| before | the same, given | 1.02 | 15.9 | **15.7** | 0.07 | 0, 17 |
| after | the same, given | 0.91 | 2.8 | **3.08** | 0 | 0, 0 |
| after | the same, given | 3.38 | 5.6 | 1.67 | 0 | 0, 0 |
| after | 147,014, found | 3.02 | 3.4 | 1.14 | 0.07 | 4, 1 |
| after | 175,054, found | 2.44 | 5.6 | **2.28** | **1.09** | **never**, 10 |
| after | 195,945, found | 2.31 | 7.1 | **3.07** | **1.28** | **never**, 13 |

The two runs that met every bar had the busiest hosts, whose high usual p99 flatters the ratio. In the three later runs that missed it, some second *before* the kill was already at 2.1 to 3.9 times the usual.
Without the stalls the scenario finds a higher peak, and 70% of that overloads the survivor with twice the clients. So two bars that were met at the old peak are missed at the new one.
