# Where the time goes on 40 servers, at `8c35c5ac`

**At its real size the main job does not run: no rate meets the 5 ms limit, and the peak is a sixth of what the machines allow.** There are two causes.
Reads and writes both wait for the slowest node, and a read costs 108 µs of CPU where the floor takes 15. No answer was wrong or stale in 400 million reads.

*The floor* is a server written only for this job, with no SQL, replication or durability. A *bare server* only sends replies of the right sizes.

## The questions, written before the run

1. A read costs 28 µs on three nodes, and 78 to 94 on forty. How much of that is hearing writes, and how much the small memory for results?
2. A write takes 197 ms on forty. In which phase, and waiting for whom?
3. What does the floor cost on the same machines?
4. How long are the tails of loading and warming, and why are the last machines last?

## The method

Forty virtual machines of 8 cores (AMD EPYC), in three zones, with scale 0.1. Each ran a server on four cores, with 29 MiB for results and 8 GiB of storage cache, and a generator on three that sent only to that server.
So clients' traffic did not cross the network, which is a tunnel with a round trip of 2.1 ms at the median and 1.5 at its quickest. A sync took 1.3 ms. The build was the default release, whose profile is stale.
**Every figure is from one run.** Four to six machines at a time lost much of their time to neighbours, and the worst up to 73%. [`scripts/hosts table`](../docs/scale.md#repeating-it) grew out of the scripts that made these tables.

## Against the limit

| | measured | the limit | how the limit was counted |
| --- | --- | --- | --- |
| reads a second, at any latency | 1.47M | 8.5M | A bare server did that on forty such machines, in an earlier run. The floor did 68,800 on one core of these (median of 20), which makes 11M. |
| the same for each core | 9,200 | 53,000 | Three one-core nodes on one of these machines did 23,900 (median of 11; nine more ran out of time). |
| reads a second with p99 within 5 ms | **none** | | |
| a count at a fifth of the target, on the median machine: p50, p99 of the slowest query | **10 ms**, 39 ms | 0.3 ms, 5 ms | The quickest machine's p50 with no writes. A cold key needs one round trip, whose p99 is 4 ms. |
| a write at that load, on the median machine: p50, p99 | 92 ms, 202 ms | 11 ms | Two syncs and four round trips. |
| writes a second, beside few reads | 141,000 | | 60,000 held with a p50 of 70 ms, and the servers half idle. |
| loading 268M rows | 148 s | 23 s | Three nodes on one machine loaded 73,000 rows a second for each core, though with no caches to keep. |

## Phases

| | half the machines | 90% | the last | why the last was last |
| --- | --- | --- | --- | --- |
| loading | 132 s | 138 s | 148 s | It was the machine that lost most time. But all were slow: in the first minute 17% was loaded, with the servers 60% idle. |
| mirrors filled, from the first traffic | 29 s | 44 s | 66 s | The same machine. Nothing fills the large mirrors until traffic comes. |
| the same after a restart of all, with traffic from 40 s | 70 s | 76 s | 161 s | Not traced. |
| p99 at 0.8M reads a second, by machine | 39 ms | 342 ms | 8.3 s | The six worst lost time to neighbours, or had no lease. Nothing moved their clients to the machines that had a core to spare. |
| one node back with an empty disk | | | 22 s to fill its mirrors | The others' p99 hardly moved. Its clients had all gone to one neighbour, whose p99 rose tenfold, and they never came back. |

## What the servers' four cores did, on the median machine

| offered, and served | computing | in the kernel | of those, only polling | idle | on disk | a write, ms | of that, from its report until it has settled |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.8M, 0.78M | 2.3 | 1.6 | 1.0 | 0.05 | 0 | 85 | 53 |
| 1.2M, 1.14M | 2.6 | 1.3 | 0.6 | 0.06 | 0 | 156 | 110 |
| 1.8M, 1.40M | 2.8 | 1.1 | 0 | 0.06 | 0 | 203 | 145 |
| 60,000 writes and 40,000 reads | 1.2 | 0.7 | 0 | 1.9 | 0.08 | 67 | 46 |

**Waiting.** The median node showed an epoch 2.5 ms after it came, and the slowest 42 ms after. A write waits for the slowest. So does every read whose answer has just changed, and every miss,
since the fix that keeps a pool from going back ([its story](bugs/de1-a-pool-went-back-between-nodes.md)). With the mix's writes off, a count's p50 fell from 16 ms to 0.5 at 1.2M. Nodes without a lease asked the root up to 64,000 times a second.

**Computing,** at 1.8M offered, by every sample's own function. "Other" is mostly futures, timers and generic code.

| kernel | other | allocating, copying | protocol | reading mirrors | rendering | operators | policy and serving | the workers' loop | peers and Raft | epochs | applying | maintaining results | the rest |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 26% | 20% | 8% | 8% | 6% | 6% | 6% | 5% | 4% | 4% | 3% | 2% | 1% | 2% |

## Taking one thing away

| | peak reads a second | hits | hits of comment pages, of top threads |
| --- | --- | --- | --- |
| as it is | 1.47M | 38% | **4%, 5%** |
| the same at a tenth of the target, just after a cold start | | 67% | 64%, 77% |
| 1 GiB for results, 35 times as much | 1.67M | 79% | 72%, 87% |
| no writes but the prober's | 2.28M, with the generators 90% busy | 60% | 49%, 45% |

- **The cache drains while any node is slow or away.** Comment pages went from 64% hits to 4% in two minutes. We first blamed the load, but it is very likely the guest rule: while any store was away, a key that a node did not own got only a 32nd of its memory. Memos answered under 1% of reads.
- **Memory is not the lever.** Twice the hits gave 13% more reads, and maintenance then took 61 ms an epoch on the median node. A hit, a miss and a step of maintenance all cost too much.
- **Taking writes is not the wall.** Applying and the log are 2% of the CPU.
- **These generators cannot send the target.** Three cores stop at about 60,000 requests a second, and each server must be sent 100,000.
- Clocks' rates differed by at most 32 parts in a million between pairs of machines, over 12 s.

## With the spikes

The questions: what does a read cost here with compiled fills and pages (a result as one allocation of reply bytes, patched in place); how much of the median read's wait is the hold; and is the guest rule why hits fell?
These were throwaway experiments behind switches, built with no profile, on forty other machines, of which a tenth lost over a third of their time. The guest rule was off throughout. Figures are the median machine's, from one run each.

| at 20,000 requests a second for each server, in one run | a count's p50, ms | p99 of the slowest query | hits of comment pages, top threads |
| --- | --- | --- | --- |
| only the guest rule off | 8.1 | 52 | 49%, 62%; the first machines had 15% and 23% after as long |
| with pages | 5.6 | 44 | 32%, 65% |
| and no read held, which breaks promise 3 and is only a bound | **0.2** | 28 | 38%, 67% |

| pages, and no read held | served, by the median server and by all | µs a read | a count's p50 | p99 of the slowest query |
| --- | --- | --- | --- | --- |
| 20,000 offered to each | 19,700; 0.73M | 90 | 0.3 | 30 |
| 45,000 | 44,300; 1.56M | 64 | 1.8 | 153 |
| 60,000 | 57,400; 1.99M | 56 | 55 | 1,900 |

With the spikes off, the median server had saturated at 35,500, though five nodes were dead by then. **So the spikes give about 1.6 times here, and the target needs 2.8.** What is left:

- **12 to 13% of reads still take the slow way, and only 1% a direct fill.** Their first key is on another node, or was and has changed. They set the p99, and 11,000 a second were refused. On three nodes this path hardly exists.
- **The kernel is 35% of the CPU,** about 22 µs a read, where the whole floor took 15. There are 0.09 messages to peers for each read, and 2,048 sockets on each server. It was not split further.
- **Writes still take 85 to 220 ms,** and nodes without a lease still ask the root 55,000 times a second.
- **The slowest tenth of the machines serve a fraction of what they are sent,** and their clients wait for tens of seconds.
- **Answering hits on the worker without waking their tasks was unsound with several workers.** With it, four nodes corrupted their memory, and clients got 19 protocol errors, which voided the run. The first table is from that run. Without it, none of 145 million reads was wrong, and the second table is from there.
  The likely cause is that workers run each other's tasks.
