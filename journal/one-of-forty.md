# A rig for one of forty

**The problem.** [On forty servers](where-the-time-goes.md) a count took 10 ms, hits drained away, and a read cost 108 µs of CPU. Three nodes showed none of it,
so none of it was fixed. Forty machines can be had once in a while, and a change has to be tried ten times an hour. `tributary bench forty` is the answer, and
[its page](../crates/bench/FORTY.md) says what it runs and what it does not show.

## What differs on forty, and how the rig gets it

| on forty | the options | chosen, and why |
| --- | --- | --- |
| A node has 3/40 of the replicas, and owns 1/40 of the keys. | A cache node; a store that is given no shard; the role `voter` once the sequencer's five seats are taken. | A voter. A cache node owns no key for 60 s and then a quarter, in mid-run, and keeps a mirror only if its own lookups pay for it. A store is given shards. A voter owns nothing, ever, and mirrors as a store does. (Reasoned from the code.) |
| Over 16 nodes, frames come through a relay, the tick is 10 ms, and only waiters are told what has settled. | A flag that lowers `flat_nodes`; idle nodes. | Idle nodes, since the rig has to drive builds that have no such flag. Thirteen cost half a core together. They get too little storage cache for a mirror. |
| Some node is always late. | One neighbour that stalls; several. | Six. One that loses much is called slow and is no longer waited for, and one that loses little seldom holds up an epoch. Only two of 17 can be called slow for complaints, so the rest go on holding up the others, as on forty. |
| A round trip takes 2 ms. | `netem`, which not every kernel has and which needs privileges; a proxy. | A proxy at each node's advertised address. Tokio's timers round up to a millisecond, so it uses the generator's `timerfd`. It reports the delay that it really gave: 2.1 ms, and 4.7 at p99, where the machines had 2.1 and 4. |
| The cluster takes 40 times a node's writes. | Replaying frames; real writes. | Real writes to three stores, in the same model as the reads, so every answer is judged. They are in proportion to the node's threads. |
| Loading takes minutes. | `--skip-load`; a copy. | A copy of the stopped stores, with their tables hard-linked. `--skip-load` leaves the model incomplete, so little could be checked. Starting takes 3 s in place of 45. |

## Calibrating it

All at `8c35c5ac`, on four cores of a busy machine, with one thread and 5,000 requests a second. Each row is one run.

| | a count's p50, ms | slowest p99 | write p50, p99 | hits of comment pages, before stalls |
| --- | --- | --- | --- | --- |
| forty machines, the median one | 10 | 39 | 92, 202 | 64% |
| no stalls | 0.3 to 0.7 | 14 to 16 | 51 to 58, 78 to 91 | |
| losses of 73, 33, 20, 10 and 10%, and 4 MiB for results | 4.1 | 41 | 66, 149 | 78% |
| 73, 40, 33, 33, 20 and 20%, and 2 MiB | 6.9 | 43 | 82, 162 | 62% |
| **73, 40, 40, 33, 33 and 20%, and 2 MiB** | 7.3 | 44 | 88, 159 | 54% |

So the losses were fitted to the writes' latency and the count's p50, and are no evidence of their own. The machines' were like them: four to six lost much of their time, and the worst 73%.

**What went wrong.**

- **The measured node was called slow with no fault at all,** in two runs of five, about 4 s after it had started. It then had no lease for 30 s, and every read took 12 ms.
  The likely cause is that a node without mirrors is late with its views, and idle neighbours set a strict standard. The others' writes now begin only once it has had time to seed, and the run waits for its lease.
- **Three shards cost the stores 1.14 cores, and one shard 0.9.** On two cores, beside half a core of neighbours, that is the difference between a queue and none. So the default is one.
- **The first runs had a p50 of a second.** Compilers at idle priority took half of each core, because the kernel groups processes by session, and priority counts only within a group.
- **The rig's own test failed 9 times in 20 under load.** A killed store still held its port when the command had ended. The rig now waits for its nodes to die, and the test passed 20 times in 20.
- **Five times the data changed little.** With two threads a read at saturation cost 54 µs at scale 0.01, and 65 at 0.002, in single runs on a busy machine. So the default is the scale that loads in 25 s.

## At full size, before and after the first fixes

`tributary bench forty --scale 0.01 --steps quiet,stalled,stalled,saturated --duration 25` on twelve cores of an AMD EPYC: four threads, 2,048 connections, 20,000 requests and 12,000 writes a second.
Both builds are without a profile, and ran in turn, with other benchmarks on the machine's other cores. `98d535a8` has no guests, a held read that waits a round trip, a change log indexed by key, and one budget for background work. It has no compiled plans.

Each cell has two runs. There was a third of each, during which the host withheld 3.7 of the 32 cores on average. In it the stores fell behind in both builds: a stalled count took 19 to 750 ms at `8c35c5ac`, and 1.8 to 2.5 s at `98d535a8`,
with a round trip's p99 of 10 to 24 ms. No answer was wrong or stale in any of the six.

| | forty machines, `8c35c5ac` | the rig, `8c35c5ac` | the rig, `98d535a8` |
| --- | --- | --- | --- |
| quiet: a count's p50, and the slowest p99, ms | | 3.7, 18; 5.2, 25 | 4.0, 18; 4.0, 20 |
| stalled, the second step: a count's p50 | 10 | **10.6; 10.0** | 6.1; 5.6 |
| the slowest query's p99 | 39 | 47; 47 | 18; 17 |
| a write's p50 and p99 | 92, 202 | 97, 175; 98, 170 | 110, 314; 103, 562 |
| hits, quiet and then stalled, % | 67, 38 | **65, 42; 65, 41** | 65, 64; 65, 64 |
| those of comment pages | 64, 4 | 56, 33; 56, 33 | 56, 54; 56, 54 |
| reads filled here, and that called a peer, % | | | 32, 4.0; 32, 4.0 |
| reads held, %, and for how many ms | | | 73, 5.7; 70, 5.6 |
| fills for 100 reads, quiet and then stalled | | 38, 82; 38, 86 | 42, 86; 42, 86 |
| CPU for a read, quiet and then stalled, µs | | 74, 106; 78, 97 | 77, 110; 85, 110 |
| saturated: reads a second | 35,500 | 43,000; 38,800 | 41,300; 51,200 |
| CPU for a read, µs | 108 | **77; 81** | 86; 70 |
| the same on three one-core nodes, at scale 0.002 | 42 | 29; 36 | 29; 28 |

- **The rig shows the three troubles:** a count takes 10 ms, hits fall, and a read costs 2.3 to 2.7 times what it does on three nodes, where the machines had 2.6. On four cores that ratio is only about 2.
- **It understates the drain.** Comment pages fell to 33% and not to 4%, after a minute of stalls. Those builds count a hit for a read that is repeated, and the rig repeats many.
- **It understates calls to peers:** 3 to 5% of reads, where 12% took the slow way on the machines. A tenth of the data has fewer cold keys.
- **Stalls double the fills, even though hits no longer fall.** A held read that goes back to an earlier epoch is filled again. That is most likely why a stalled read costs 30 µs more than a quiet one, and it is the largest cause that is left.
- **Even with no stall, almost half of the reads are held,** for 5.7 ms. So no rate meets the limit of 5 ms until epochs are released on a schedule.
- At saturation the node still polls for a tenth to a fifth of its time, and the others' writes queue. Held reads fill its connections, and six cores are barely enough for the stores. So compare CPU for a read, and not reads a second.

## The cliffs, in the same runs

Nodes have one core each. These are of a separate generator that checks no answers, once for each build. [The scenarios](../crates/bench/SCENARIOS.md) now cover the same kinds, and do check.

| | limit | `8c35c5ac` | `98d535a8` |
| --- | --- | --- | --- |
| bad seconds around an `UPDATE` of 50,000 rows: five nodes, three | 1 | 11, 17 | **2**, 0 |
| the same of 250,000 rows | it succeeds | it failed | **it failed** |
| reads within 100 ms beside a `COPY` | 99% | 3% | 100% |
| the others' fills beside a slow node, times the usual | 1.25 | 2.14 | 1.06 |
| beside a noisy neighbour: read p99 and write p50, times the usual | 3 | 15.8, 8.7 | 1.7, **7.3** |
| beside a cache node that stalls, p99 of a hot read and of a write, ms (in the disturbed round) | 5, 25 | 46, 145 | **6.7, 89** |
| the main number, with runs of 10 s; the last is of the disturbed round | | 22,105; 19,688; 0 | 22,454; 24,193; 14,339 |
| its writes' p99, ms; its peak memory, MiB | | 25, 27, 127; 1,786 to 1,904 | 25, 21, 28; 1,546 to 1,611 |
| a lone write, ms | | 2.1, 2.0, 2.3 | 2.0, 2.0, 2.8 |

## With compiled plans and one judge of slowness

The same machines and method, at `94ea1de8`, with one stalled step and steps of 15 s. Each cell has three runs, made in turn, and none was disturbed. No answer was wrong or stale.

| the rig | `8c35c5ac` | `94ea1de8` |
| --- | --- | --- |
| quiet: a count's p50, ms | 4.1, 2.2, 4.1 | 0.6, 0.3, 0.4 |
| the slowest query's p99 | 19, 15, 19 | 16, 14, 14 |
| reads held, % | | 30, 23, 28 |
| stalled: a count's p50 | 14.6, 12.7, 14.1 | 4.9, 5.1, 4.9 |
| the slowest query's p99 | 61, 51, 52 | 21, 24, 20 |
| a write's p50 | 173, 178, 193 | 138, 132, 137 |
| hits, % | 42, 42, 43 | 64, 64, 65 |
| reads filled here, that called a peer, and that were held, % | | 31, 4.8 and 48, each within 2 |
| fills for 100 reads: direct, other | 48, 35 | 30, **37** |
| CPU for a read, µs | 116, 106, 112 | 98, 97, 100 |
| saturated: reads a second | 46,000, 47,600, 44,000 | 47,800, 43,500, 48,100 |
| CPU for a read, µs | 76, 73, 77 | **69, 71, 73** |

**A read on the rig is only 6% cheaper,** though the main number rose by over a quarter. Direct fills are no longer repeated, but the other fills still triple under stalls, from 12 to 37 in 100 reads, while only 5 call a peer.
They are most likely held reads that go back an epoch. That, and holding half of all reads, are what to take away next.

At saturation the profile is flat, and has hardly moved. These are percentages of all samples, polling included, by each one's own function. They are the means of two runs.

| | kernel | futures, timers | allocating, copying | protocol | workers' loop | rendering | operators, programs | reading mirrors | policy, serving | epochs | the clock | peers | maintaining |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `8c35c5ac` | 28 | 11 | 8 | 8 | 7 | 7 | 6 | 6 | 4 | 3 | 4 | 3 | 1 |
| `94ea1de8` | 31 | 9 | 10 | 7 | 7 | 6 | 6 | 6 | 4 | 4 | 4 | 3 | 1 |

| beside it | limit | `8c35c5ac` | `94ea1de8` |
| --- | --- | --- | --- |
| the main number, with runs of 10 s | | 19,749; 18,065; 20,212 | 30,893; 25,071; 24,543 |
| its p99 of writes, and until they are visible, ms | | 29, 20, 25; 26, 20, 27 | 21, 26, 25; 21, 27, 23 |
| its peak memory, MiB | | 1,785; 1,768; 1,851 | 1,680; 1,574; 1,631 |
| a lone write, ms | | 2.2, 1.9, 2.0 | 2.0, 2.0, 2.0 |
| `bench apps` at scale 0.3 on three cores, after 12 s: bazaar, pages a second | | 13,315; 13,764; 10,465 | 15,189; 16,577; 14,598 |
| docket | | 7,775; 6,847; 6,765 | 9,155; 10,369; 10,172 |
| huddle | | 7,676; 7,478; 6,756 | 7,107; 9,176; 7,770 |
| once each: bad seconds around an `UPDATE` of 50,000 rows, on five nodes and on three | 1 | 20, 20 | 1, **2** |
| the same of 250,000 rows | it succeeds | `the write is too large` | **`the write is too large`** |
| reads within 100 ms beside a `COPY` | 99% | 4% | 100% |
| the others' fills beside a slow node, times the usual | 1.25 | 2.00 | 1.07 |
| beside a noisy neighbour: read p99 and write p50, times the usual | 3 | 7.2, 24.7 | 0.3, 0.8 |
| beside a cache node that stalls, p99 of a hot read and of a write, ms | 5, 25 | 36, 78 | 1.1, 18 |
| `bench crash` on five one-core nodes: bars met | 8 | 6 | **5** |

In `crash`, resident keys lost 36 points of hits before and 20 after, and their p99 now keeps within twice the usual. But all reads' p99 did not come back within 5 ms, after the kill or the restart, where it had before.
Resident keys' usual p99 was 4.9 ms in both builds, so this one run may be noise. It needs repeating at a lower rate.

## Next

- Have the stores' clients read too, so that the node answers calls as well as makes them. That needs it to hold a replica.
- Make the others' writes cheaper than real ones, by replaying frames. The stores take three cores for 12,000 a second, and the target's 60,000 do not fit beside the node.
- Let a node that stalls hold replicas, once reads are hedged.
