# A thousand nodes again

## The run

`b11627b0` ran as 1,000 processes on forty machines of eight cores, 120 of them stores, from cold. 28 generators offered 182,000 requests a second, of which 23% were writes. The aim is 60,000 writes and 200,000 reads, visible in 1 s. One run.

| step | 1 | 2 | 3 |
| --- | --- | --- | --- |
| reads a second | 108,500 | 133,162 | 154,018 |
| writes a second | 2,784 | 7,109 | 12,281 |
| until a write is visible, p99, s | 6.9 | 7.1 | 5.2 |
| a write's legs, means in ms: its shard | 295 | 372 | 221 |
| sequencing | 792 | 160 | 316 |
| **showing** | **2,413** | **1,501** | **1,291** |
| the median node's views, for an epoch | 35 | 44 | 36 |

No answer was wrong or stale. The machines were starved, with a load of about 100 on the one that we looked at. **Only two epochs a second became ready.** The root ended 7,530 leases, 3,594 nodes stood aside and 3,232 came back, and the sequencer had 12 leaders.

**The cause.** To go on without a node costs 350 ms of patience and up to 750 of its lease. It was put back on the roll as soon as it had caught up, and among a thousand another was always next. Leases were also waited out in turn, since only the last node could be struck off.

## What was changed

- **A node that has been struck off is *barred*** while there are words, until it has been steady for 60 ms for each node beyond 16 (`epoch/src/lease/bars.rs`). It reads by words, as a slow node does. A new root takes over the bars from the last roll that it noted.
- **Once a quarter have faltered within that time, all are barred.** Writes then wait only for parents' patience. This is the design [that was not built](one-level.md#what-was-not-built) for healthy clusters, where leases keep hits going through an election.
- All who are overdue are struck off at once, and not in turn. A barred node that follows words counts as present, so lookups still go to it.
- **Promises may last 100 ms.** A call to a voter alone took 11 to 70 ms there, and one node that we looked at lacked a word for 40% of its looks.
- **Words come four times in a tick,** and at most every 5 ms. They were 55% of all messages among 200 and 600 simulated nodes. A tick that is stretched to 80 ms now has 50 a second, and not 200.
  *A wrong guess:* twice in a tick halved them in healthy clusters too, but took the p99 of 66 nodes' writes to 55 ms, past a test's limit of 53.
- **The root visits every lease holder only when more has been shown,** and not for each message from a child. By count that is a few visits in a tick, where 32 relays caused up to 160. It was not timed.

Simulated: 200 nodes, of which all but the few with replicas or the lowest ids pause at random for 20 to 800 ms. Each node's mean time between pauses is drawn from the range given. These are writes in ms over the last three of four spells of 10 s, in one run each.

| | every 1.5 to 30 s: p50 | p99 | leases ended | every 5 to 100 s: p50 | p99 |
| --- | --- | --- | --- | --- | --- |
| without bars | 457, 349, 351 | 1,006, 879, 745 | 290 | 200, 120, 230 | 690, 330, 803 |
| bars alone | 150, 212, 261 | 620, 732, 739 | 110 | 150, 120, 110 | 763, 350, 470 |
| **and all barred after a quarter** | **80, 80, 70** | **450, 429, 110** | 0 | 120, 110, 140 | 670, 660, 680 |

**Bars alone do little,** since pauses that come by chance are as likely on any node that is still on the roll. Below a quarter, that is still so.

**What it costs.** A barred node's reads wait whenever a word is late, and through an election they ask the voters. Its requests to shards are sent twice, since without a lease the first is not valid. And one stall of the root's own link bars everyone for a term. None of that was measured.

## What is left

1. **Slow and not slow flap.** A node is acquitted once its debt is under twice the standard, which is only 40 ms less than convicts it. Each change is a new membership for every node, and may move a relay's children.
2. **Roots hand over for lateness.** At least four of the twelve did, three of them within 1.4 s of their election. A root could be spared for a while, or be chosen by its record.
3. A bound from the voters still waits for its epoch's time, which is now up to 100 ms. Only a changed answer has to.
4. Messages for each node do not grow: at 200 and 600 simulated nodes, each got 50 frames, 53 to 54 reports, 11 to 12 pleas and 4 to 5 extensions a second.

## Hearing 600,000 writes a second, and the root's traffic

Neither was measured at that rate. [The rig](../crates/bench/FORTY.md)'s stores gave only 9,300 writes a second on five cores, with 32 shards. Its node then used 0.21 cores in all, 1,000 reads a second included, and got 56 bytes of frames for each write.
The [earlier figure](hearing.md) of 1.3 µs for a write would be 0.8 cores, but its mirrors were small. The next step is a cache node beside one store that takes votes 500 at a time, with its CPU compared at two rates.

**The root's 100 MB a second is missed at the target, by calculation.** [At 20 to 30 bytes for a write](frames.md), twenty relays take 240 to 360 MB a second. Reports are not compressed, and at about 60 bytes for a write four voters take 140 more.
It would need compressed commands, and a third level with two children of the root. Each relay would still send over 200 MB a second. Among 1,000 nodes at 60,000 writes it is about 70, and a flat tree keeps its frames under 64 MiB.
