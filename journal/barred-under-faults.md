# Barred leases under faults, and an audit of timers

**The problem.** A node that has held writes up is [barred from its lease](a-thousand-again.md), and reads by the root's words. That needs about 30 nodes to last long enough to matter, so two stories and no seeded run had exercised it.
A stale read there would break the promise that a pool sees its own writes.

## What was built

Seeds from 19 billion on have 7 to 21 nodes, with bars that last up to 10 s (`sim/src/faltering.rs`). Beside the usual faults, two at a time:

- a fifth, half or all of the nodes keep pausing, going deaf or hearing late, for 20 to 800 ms. Most seeds spare the first few nodes;
- in half of the seeds, cuts leave one lane alone;
- crystals are off by up to 90 millionths, and time daemons slew clocks by up to 0.9% either way;
- eight writers keep the cluster busy, so that there are words even while nothing settles.

Clients' answers are checked as in every seed. But a client seldom reads at the very moment of a fault. So in each millisecond, every node's bound is also held against what any node has released.

| | seeds | failed |
| --- | --- | --- |
| no bug | 700, with 5,794 of the usual faults and 241,000 reads | **0** |
| `barred-lease-not-waited-out`: an epoch does not wait for the rest of a barred node's lease | 30 | 14 |
| `new-root-trusts-bars`: a root that takes over bars does not wait for the last root's leases and promises | 60 | 1, so it also has a story |

No fault of the product was found. Every failure with a planted bug came from the check of each millisecond, which ends a run before its clients' reads are judged.
A seed takes about 2 s of a core. **Not covered:** more than 21 nodes, and so deputies that ask the voters for others.

**What a bar still weakens.** A write of a node with a lease is valid only within that lease. A barred node first asks the shard's leader for the time, and its write is then valid for two round trips and 50 ms, as a slow node's always was.
If the node dies in that time, and the network holds the write while its client writes again elsewhere, the older write can land last. Its client was never told that it had failed. This was read, and not staged.

## The timers

We listed the 114 constants of time that were added since `8c35c5ac`, outside tests and tools. For each that ends a wait, we read what happens then. Those that only pace or weigh work were judged by their names and comments.

| timers | when one runs out | can an answer rest on it? |
| --- | --- | --- |
| the archive's `PATIENCE` of 1,500 ms (`backup/src/archive/cuts.rs`) | The node says that it is behind, and the archive asks another. Only a finished check says that histories differ. | no |
| `CATCH_UP` (`shard/src/trail.rs`), `CATCH_UP_PATIENCE` (mirrors) | The read goes on, and checks its position or epoch itself. | no |
| `DEPOSED_PATIENCE` (sequences) | Another holder is appointed, through the sequencer's log. Numbers are skipped. | no |
| `LONGEST_ROUND`, `LONGEST_IN_ROUNDS` | An epoch aborts the write. | no |
| `WAKING` (the relay) | The write is refused, or its outcome is called unknown. | no |
| the follower's `PATIENCE`s, `GATHERING` and `UNREAD` | It connects, flushes or publishes sooner. | no |
| a bar's term, the judge's probations, `LONGEST_WAIT` | A node joins or leaves the roll, whose rules wait out its lease. | no |
| `LONGEST_PROMISE`, a clock reading's `LIFE` | A word gives no bound. | on clocks' *rates*, as the lease does |
| `STATE_LIFETIME` of 60 s (`gateway/src/relay/local/likeness.rs`) | A session is asked for its settings again. | **yes, rarely** |

The last one bounds an error and does not prevent it. If a backend hears of a reload only after the follower has, and after that has become a new catalog, its old settings are believed for up to a minute. PostgreSQL would have to stall while it signals its backends.

## Two thin checks

- **`catches_an_old_announcement`** needs a real PostgreSQL, has had as few as 10 violations, and did not show that a broken `covers` would be noticed. A unit test in `follow/src/freshness/floor.rs` now tries every pair of snapshots of four transactions, with and without the planted bug. The real-time test is unchanged.
- **`dying-successor`** still has its 3 s in which to see a vote and kill, at one look in 50 ms. To close that window, the successor's disk would have to stop between two commits that nothing outside can tell apart.
  A miss fails the test with the planted bug, so it cannot go unseen. The simulator has the same story and the same bug, with no window.
