# Locks stalled all writers long after a fault

**How it showed.** `orphans::racing_writers_leave_no_orphan_under_faults` asks for 300 commits in 12 s with six faults. Once locks waited, it got 114, and later 207.
We took that for the price of real locks on few rows. A trace of each statement showed otherwise: the healthy cluster commits about 85 a second,
and is healthy for half the time. But whole seconds after a fault had no commit, since on so few rows one stuck holder stops everyone.

| where the time went | fix |
| --- | --- |
| A new leader waited a further second for the claims of a node that had gone. | [It waits 0.2 s.](a-dead-nodes-advisory-locks-stopped-writes.md) |
| A killed node kept its rows for 1.2 s, until it was back to disown them. | A refused roll call counts as disowning, and 0.4 s of silence is enough. |
| A holder's call was lost in a cut, after its timeout had doubled twice. It waited that out for 1.6 s on a healthy network. | A repeated call probes its target, and is made again when a cut ends (`route.rs`). |
| Searches for deadlocks backed off to 0.8 s while a new leader put the waits off, and so found their cycle late. | They back off only while the wait is in a queue and in no cycle. |
| Each deadlock stopped everyone for 0.1 s. | A waiter that holds a lock first looks after 25 ms. |

The first fix gave 253 commits, and all of them 439. We also tried repeating just the calls about locks when the membership changed.
That gave 246: a short cut changes no membership, and the stuck call was as often a write.

**Test.** That one, with its one round of faults.
