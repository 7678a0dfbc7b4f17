# Releasing epochs on a schedule

**The problem.** [Asking the voters sooner](held-reads.md) left a changed answer waiting for a round trip or two. On [forty servers](fourth-large-run.md) a count took 5 to 8 ms at p50, a quarter of all reads were held for 8 to 12 ms,
and nodes without a lease waited 20 to 26 ms before each read.

**What was built** (`epoch/src/schedule/`). An epoch is *ready* once every lease holder shows it. In a busy tree with relays, the root sends a *word* every 5 ms. It lists the releases to come, and *promises* no others for a while.
A ready epoch is released when the last promise ends. A node dates each word on its own clock, and reads at the last epoch whose time may have come. Flat and quiet trees send nothing new.

## What it gained

**Forty servers,** one run each on different machines. The second build also had pages, kept keys and the control thread, so only the waits can be put down to words.

| at 800,000 requests a second | before | with words |
| --- | --- | --- |
| a count on the median machine, p50 | 5.0 ms | **0.45 ms** (2.0 at 1.8M offered, where it was 7.7) |
| reads that were held, and for how long | 25%, 8 to 12 ms | 11%, 3.0 ms |
| questions to the voters a second, in all | 7,700 | 400 |
| looks for a bound that a word answered: the median node, and all | | 97%, 90% |
| a write's p50 | 160 ms | 102 ms, of which the promise was 25 |

**[The rig](../crates/bench/FORTY.md),** at 5,000 requests and 1,500 writes a second, on a machine with a load of 55 to 60. The runs with words also had pages. Six of 17 nodes stall in the second column of each pair.

| quiet, stalled | before | words, two runs |
| --- | --- | --- |
| a count's p50, ms | 0.20, 0.66 | 0.17, 0.20 and 0.22, 0.29 |
| reads held | 17%, 39%, for 5 to 6 ms | 6 to 8%, for 2 to 3 ms |
| a write's p50, ms | 52, 87 | 60, 72 and 78, 84 |
| a write's p99, ms | 96, 161 | 86, 100 and 114, 119 |

**So a write pays for it:** 8 ms in the simulator, with hops of 1 ms, and 13 to 20 on noisy machines. [What was done about that](large-ticks.md).

## Choices

- **One length, not a lead and a gap.** The design released at the later of *now plus a lead* and *the last promise's end*. While words flow the second is always later, so there is no lead. Nor is a word sent when an epoch becomes ready: it could not come sooner.
- **Nodes say how long a promise must be.** Each notes whether the last promise would have lasted until the next word came, and tells the root when it reads its clock. The root takes the median. A fixed 12 ms would have been half of what real machines needed.
  We first sized it for one late word in thirty, which made it 27 ms there. It is now one in twelve, which has not been measured on them.
- **A promise is waited out like a stranger's lease.** The design had a new root wait 100 ms from its election. But a voter's published term lags its vote, so the old root's promise can be noted after the election.
  The voters already tell a new root how long to wait for leases, and now add promises to that. It needs no exception for clusters that were never deep, and waits only as long as the real promise.
- **Promises have their own call.** A roll needs the node's lock, which a large frame can hold. So an epoch is told to the voters twice.
- **A time daemon widens the doubt, and no longer voids the readings.** Each stamp has the difference between the steered clock and the raw one. What that has moved since a reading is added to both sides. A machine that is slewed by over 0.005% would otherwise have had no words at all.
- **Whoever reads the clock first takes the turn.** The design had a timer on each worker to wake held reads. Every read looks at the clock anyway, so on a busy node the first one after a release raises the watermark.
- **`shown()` includes the word's bound,** so no caller that searches or locks had to change.
- **A word that seems to come after its promise's end is not followed.** A root whose machine is frozen with its clock would have its releases dated too early. A freeze shorter than a promise still passes.
- **Questions are rationed by the cluster's size,** to 4,000 a second for each voter after a burst of 64 from each node. A node that goes round its deputy pays eightfold.

## What the simulator catches

`sim/tests/sim/words.rs` looks at every node each millisecond, and counts bounds that are earlier than what any node takes for released. That found each of thirteen planted bugs in its first run, but for one:
a lease that is regained at the released epoch needs the node's report to reach the root within one promise, so the story had to choose a child of the root.

- A voter that answers before it knows its floor, or for seats that have changed, has its story in `grounds.rs`. Seats move one at a time, so the second needs three voters that hear Raft and no roll.
- A clock of another term shows as disagreement, and not as a wrong bound. Simulated clocks are days apart, and a word that is dated after its arrival is refused.
- A word that outlives a rebuild shows likewise, as later words that are not followed. Its promise cannot last that long: new voters first wait out a lease.

## A bound for each request

`Cluster::bound()` gives an epoch after which none had settled when the request came, by a word or the lease. `find_bound()` waits for the next word or the voters. Sessions keep the bound of their message.

- An uncached read on a node without a lease used to start at what the node showed, and so asked the voters twice.
- *A wrong guess:* each look at the lease replaced the session's bound. A statement looks several times, so the voters' answer was thrown away before it was used.
- A hit that takes a snapshot tested the newest epoch. With only the bound, it would have shown a session's own unsettled epoch, so it tests the later of the two.
- We first read the root's clock in any deep tree. That added two messages a second to every idle node, which a test of idle cost caught. [Real machines' clocks](clocks-of-machines.md) had a doubt of 2 to 3 ms, and never disagreed.

## What comes next

1. **The slowest machines lack a word for 28 to 57% of their looks,** and then wait 28 to 58 ms. We take it that the one thread that hears words is often on a stolen core, which is not shown.
   Their workers could take words from the socket themselves. And a bound from the voters need not wait for its epoch's time, as it does now: only a changed answer must.
2. **Reads that are held for the doubt** are a tenth of all, since a release comes every 10 ms and the doubt is 3. Reading the clock more often would keep the quickest round trip of more.
3. A node without a lease drops its sessions' cached sequence numbers whenever a word is late, and relays the results that it had kept. Both could use the statement's bound.
