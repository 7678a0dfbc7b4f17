# A tenth of the target, on many machines

## The questions

One machine of 32 cores cannot hold these loads, so it cannot say what saturates first under them.

1. Do 40 servers hold scale 0.1 at 4M reads and 60,000 writes a second, with writes visible in 100 ms at p99, and the read p99 within three times a bare server's? If not, what is full?
2. At 70% of their peak, is every promise kept through the loss of a server, of the sequencer's leader and of a zone? Do `herd` and `crash` meet their bars there?
3. Can 1,000 processes on those machines, 120 of them stores, take 60,000 writes and 200,000 reads a second from cold, visible in 1 s?

A rehearsal on a few machines comes first. It asks only whether the scripts work there, and how to divide a machine's cores between its server and its generator.

## The answers

No, yes in part, and no. The figures are [below](#the-figures), and [the last runs](#the-last-runs) came later. The peak on 40 servers rose from [754,000](second-large-runs.md) reads a second to 2.06M, but clients' traffic no longer crosses the tunnel,
which took the bare server from 1.2M to 8.5M. So that says little about Tributary. On 1,000 nodes, writes rose from 7,500 to 58,000, on twice the cores and beside few reads.

## The figures

On 40 servers, the quickest of 48, each with 850 MB of mirrors. A read cost 64 µs on average, from which we projected at most 6.4 cores for each of 400 servers.

| build | seconds | reads/s | writes/s | read p50 | read p99: median server, all | write p50 | visible p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `847b686a` | 20, cold | 393,603 | 5,984 | 4 ms | 61 ms, 287 ms | 119 ms | 238 ms |
| | 20 | 1,143,362 | 17,274 | 9 ms | 65 ms, 5.0 s | 125 ms | 311 ms |
| | 300 | 1,669,786 | 25,423 | 38 ms | 4.5 s, 29 s | 193 ms | 483 ms |
| | 10 | 1,846,251 | 28,177 | 5.2 s | 11 s, 36 s | 5.2 s | 754 ms |
| `abac547c`, which is earlier | 15 | 1,758,679 | 26,391 | 35 ms | 758 ms, 10 s | 270 ms | 418 ms |
| | 10 | **2,058,019** | 31,273 | 819 ms | 4.0 s, 12 s | 1.0 s | 492 ms |
| the same, with 1 GiB for results | 10 | 2,540,524 | 33,873 | 1.8 s | 11 s, 43 s | 4.5 s | 590 ms |

Through the faults, at `abac547c`, every promise was kept over 47,223 acknowledged writes. Cutting off a zone took reads to 390,000 a second, of the 960,000 offered to the rest. On 1,000 nodes, at `847b686a`:

| offered: reads, writes | seconds | reads/s | writes/s | read p50 | write p99 | visible p99 |
| --- | --- | --- | --- | --- | --- | --- |
| 200,000 and 60,000, from cold | the first 30 | 176,661 | 7,191 | 2.1 s | 27 s | 17 s |
| | the third 30 | 194,947 | 18,754 | 168 ms | 75 s | 6.0 s |
| 48,700 and 14,600, warm | 15 | 48,571 | 13,655 | 7 ms | 1.9 s | 311 ms |
| 97,500 and 29,300 | 20 | 96,035 | 24,156 | 32 ms | 3.6 s | 1.6 s |
| 19,500 and 58,500 | 30 | 19,458 | **57,671** | 22 ms | 2.2 s | 557 ms |

## The rehearsal

On six machines at `c819e5bc`, each of five generators got 97,000 reads a second at saturation, and 49,000 at a p99 of 12 ms. We took 4M on forty to be near. Each of forty gave about half as much.

The sixth machine lost up to half its time to neighbours. With it, 204 processes, 42 of them stores, stopped at 17,000 writes a second, with the other machines a third idle. Of a write's 0.87 s, 0.70 was the wait for every node.
So we tested 48 machines and kept the best 40. That did not work: others became slow within minutes.

Checking the written rows took longer than the run, since a generator with many hosts read one row at a time. It now uses all its connections.

## Forwarded reads

| a second, on 40 servers at `abac547c` | 29 MiB for results | 1 GiB |
| --- | --- | --- |
| reads | 1.76M | 2.18M |
| of those, asked of an owner | 373,000 | 165,000 |
| bytes of peers' replies | 1.97 GB | 0.64 GB |
| bytes of frames | 55 MB | 60 MB |
| epochs | 25 | 13 |
| from a report until it has settled | 179 ms | 409 ms |

The second column was a test of the diagnosis, and only half bore it out: the peak rose by a quarter. With sixteen times the results to maintain, an epoch took the views 40 ms, the tick stretched to 80 ms, and writes
filled their half of the generators' connections. Profiles are flat, with a third or more in the kernel and no function of ours much above 1%. The busiest shard's apply thread took 5% of a core.

At least three in four forwarded reads were hits at the owner, and a reply averaged about 5 KB. **Compressing those replies was not tried**, and is the first thing to try.

`847b686a` peaked 10% lower. Under overload its hit rate fell from 80% to 67%, where the earlier build's stayed at 80%. That build counts a repeated reply of a direct fill as a miss. It also had twice the connections and five minutes of overload behind it, so the cause is not known.

When the zone was cut off, the others' hit rate fell to 70%, and each refused thousands of requests. The cut outlasted the 10 s for which frames are kept, so nodes of that zone came back with no results.

## Leases on 1,000 nodes

| a second | 195,000 reads, 19,000 writes | 19,000 reads, 58,000 writes |
| --- | --- | --- |
| leases that the root ended | 41 | 14 |
| calls to extend leases, at each voter; [we had reckoned 800](lease.md) | 3,820 | 1,249 |
| questions to the root from nodes without one | 3,720 | 1,641 |
| bytes that the root sent | 54 MB | 117 MB |
| its cores, of one thread | 0.59 | 0.88 |
| from a report until it has settled | 2.5 s | 0.95 s |

In both, 125 nodes were called slow, which is the most that can be. It looks like a loop, though we did not prove it: a late deputy sends its nodes to the voters, and a node without a lease goes to the root, all through the tunnel that carries the root's frames.
It is no collapse. When reads fell to 50,000 a second, the writes that had queued went through at 69,000. Cache nodes that had been forgotten joined again by themselves.

None of these was tried: a lease that lengthens with the tick; deputies that also ask what has settled; a root that sends each frame to fewer relays; voters on machines of their own.
Placement knows zones but not machines, so the five voters were on three.

## The questions for the next runs

Since then nodes keep [excerpts](excerpts.md), compress on a slow network, and [lengthen their leases](lease.md#on-a-slow-network). Over loopback a byte costs next to nothing and no lease is late, so only many machines can say what those gain.

1. With a thirteenth of the replies' bytes, do 40 servers hold 4M reads and 60,000 writes a second? If not, are their cores now full while the tunnel is not, and with what?
2. Do 1,000 nodes take 60,000 writes beside 200,000 reads from cold? That needs an epoch to settle in about 1.3 s, where it took 2.5. Do the laggards that now lose their leases sooner swamp the root with questions?
3. Is every promise still kept through the loss of a server, of the sequencer's leader and of a zone?

## The last runs

At `3139da57` the answers are no, no and yes. These were other machines, and we did not pick the quickest, so small differences from the runs above mean little. `herd` and `crash` were not repeated.

| 40 servers, in order | offered | seconds | reads/s | writes/s | read p50 | read p99 | visible p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| a ramp, from cold | 400,000 | 15 | 393,314 | 5,946 | 9 ms | 6.0 s | 541 ms |
| | 1.2M | 30 | 495,464 | 7,605 | 152 ms | 16 s | 1.1 s |
| | 2M | 15 | 1,037,308 | 15,207 | 20 s | 31 s | 885 ms |
| | 2.8M | 15 | 1,705,814 | 26,277 | 13 s | 36 s | 918 ms |
| | 3.4M | 15 | 1,747,825 | 26,561 | 13 s | 45 s | 721 ms |
| | 4.06M | 15 | 1,736,257 | 26,403 | 13 s | 42 s | 639 ms |
| five minutes | 1.8M | 60 | 1,735,676 | 26,356 | 1.5 ms | 13 s | 360 ms |
| | | 60 | 1,711,138 | 26,038 | 1.7 ms | 23 s | 344 ms |
| | | 60 | 1,738,769 | 26,542 | 3.3 ms | 21 s | 418 ms |
| | | 60 | 1,599,936 | 24,403 | 344 ms | 20 s | 524 ms |
| | | 60 | 1,549,442 | 23,579 | 5.6 s | 23 s | 541 ms |
| straight after | 2.8M | 10 | 1,685,917 | 25,751 | 7.1 s | 22 s | 573 ms |
| | 4.06M | 10 | 1,940,518 | 28,603 | 10 s | 22 s | 590 ms |
| beside the history check | 1.26M | 20 | 1,230,024 | 18,633 | 2.1 ms | 508 ms | 1.1 s |
| a server is killed | | 25 | 1,215,226 | 18,522 | 2.0 ms | 705 ms | 1.1 s |
| the sequencer's leader is killed | | 25 | 1,210,716 | 18,395 | 3.0 ms | 28 s | 1.1 s |
| a zone is cut off | | 40 | 1,114,428 | 16,969 | 41 ms | 19 s | 1.9 s |

**The cold start was much worse than before.** Two machines were losing two thirds of their time, and some mirrors were still being filled a minute into the ramp, eight minutes after the load.
Only the first step held, so the five minutes were run near the ramp's plateau, and that did not hold either.

| on 40 servers | before | in the fifth minute |
| --- | --- | --- |
| calls to another node, for each read | 0.25 | 0.043 |
| bytes of peers' replies, for each read | 1,400 | 94 |
| hits | 67 to 80% | 41% |
| CPU for each read | 64 µs | 94 µs |
| mirrors and excerpts, on the median server | 850 MB | 1.5 GB |
| reads a second, over the five minutes | 1.67M | 1.67M |

**Excerpts emptied the tunnel, and gained no reads.** A node now computes what it used to ask of an owner that mostly had it. Only 4% of comment pages and 6% of top threads were hits, and the cores are full.
The one profile that we read was flat. Compression saved about 1% of the bytes in the ramp, and nothing in the fifth minute. What did improve is the median read, from 38 ms to 8, and the loss of a zone, through which the rest served nearly all that they were offered.
More memory for results was not tried on this build, and is the first thing to try.

**1,000 nodes** ran for 150 s, not the 180 planned, and [the table below](#1000-nodes) has each step. The third 30 s had 22,018 writes a second from 39 generators, against 18,754 from 40.
The sequencer went from term 4 to 21 in the first minute, nodes on working machines were declared down throughout, and 123 were called slow.
A machine vanished after about 100 s, with its generator's record. It may have been taken away or run out of memory, though the others used at most 13 GB of 32. The other generators' 517,028 rows were all right afterwards.
Reading the nodes' metrics timed out just then, so **we do not know what the longer leases did**, or whether laggards swamp the root.

## The figures that were published from these runs

| what | aim | measured | |
| --- | --- | --- | --- |
| 40 servers for five minutes: reads and writes a second | 4M and 60,000 | 1.67M and 25,400, which overloaded them | **missed** |
| until a write is visible, at p99 | 100 ms | 451 ms | **missed** |
| read p99, against a bare server's 0.5 to 5.4 ms | 3 times | at best 0.2 s on the median server, and seconds on the slowest | **missed** |
| losing a server, the sequencer's leader and a zone, under load | every promise kept | kept | met |
| 1,000 nodes from cold: writes and reads a second, visible in 1 s | 60,000 and 200,000 | 14,800 and 194,000, visible in 17 s | **missed** |
| about 200 nodes, 40 of them stores: writes a second | 40,000 | 17,000, on six machines and an earlier build | **missed** |

### The machines

Forty virtual machines of 8 cores, in three zones. Each ran a server on four cores, and on three others a generator that sent only to that server.
**So clients' traffic did not cross the network.** That is a tunnel, which uses the machines' cores.
Their processors can differ twofold. Four to six at a time lost a tenth or more of their time to neighbours, and at worst two thirds. Those set the percentiles over all requests.

**Every figure is from one run**, of a build without link-time optimization or [a profile](guided-builds.md). Read percentiles are those of the slowest query, and
each generator checks only [what it can know](../crates/bench/README.md#checking). On another forty such machines a *bare server*, which only sends replies of the right sizes, gave 4.9M a second at a p99 of 0.5 ms, and 8.5M at 5.4 ms.

### Quillhouse on 40 servers

Scale 0.1 loaded in about two minutes. Each server had 29 MiB for results, which makes a tenth of them in all, and came to hold 1.5 GB of mirrors and excerpts.

| offered | seconds | reads/s | writes/s | read p50 | read p99: median server, all | write p50 | visible p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1.2M, with mirrors still filling | 30 | 495,464 | 7,605 | 152 ms | 16 s, 16 s | 401 ms | 1.1 s |
| 1.8M | 300 | 1,666,992 | 25,384 | 8 ms | 12 s, 21 s | 197 ms | 451 ms |
| | its first 60 | 1,735,676 | 26,356 | 1.5 ms | 270 ms, 13 s | 193 ms | 360 ms |
| 4.06M | 10 | **1,940,518** | 28,603 | 10 s | 14 s, 22 s | 10 s | 590 ms |

**The servers' cores fill first.** In the fifth minute the median server used 3.7 of its four. Only 41% of reads were hits, and the rest were computed afresh, with 26M lookups a second in all.
The network is not the limit: there were four calls to another node for every hundred reads, and each server sent 6 MB a second.
The median server kept up for three minutes and then fell behind. We do not know why.

### Faults

With 1.26M requests a second offered, a server was killed, then the sequencer's leader, and then a zone of 13 servers was cut off for 12 s.
[The history check](../crates/check/README.md) found every promise that it can judge from outside kept, over 61,645 acknowledged writes, and Quillhouse nothing wrong in 130M reads.
The check saw writes within 35 ms at p99, but Quillhouse's own figure was 1.1 s even before the faults, and 1.9 s around the cut.

Neither death took the cluster below 1.15M reads a second. The cut took it to 790,000 at worst, where the other 27 servers were offered 840,000. The zone's own clients stayed with it, and were refused.

These two are from an earlier build.

| [scenario](../crates/bench/SCENARIOS.md) | bars met | missed |
| --- | --- | --- |
| `herd`, at 10,000 reads a second | 5 of 7 | An eviction usually cost 43 fills and at worst 80, against 40. Upqueries were over too. |
| `crash`, beside 930,000 reads a second | 5 of 8 | The watched keys' hit rate fell 6.4 points after the restart, against 1. The p99 of all reads was not within 200 ms, before the crash or after. |

### 1,000 nodes

Each machine ran 3 stores and 22 [cache nodes](../docs/operations.md#cache-nodes) on seven cores, with one thread and 4 MiB for results each, at scale 0.002. They were all serving in 9 s.
**One machine was lost after about 100 s**, for a reason that we do not know. The figures are from the other 39 generators, which offered 195,000 reads and 58,500 writes a second.
Visibility is timed between two nodes of one machine, while a write's reply waits for all.

| seconds from cold | reads/s | writes/s | read p50 | write p99 | visible p99 |
| --- | --- | --- | --- | --- | --- |
| 0 to 30 | 191,934 | 3,243 | 2.2 s | 29 s | 20 s |
| to 60 | 193,921 | **24,780** | 21 ms | 45 s | 5.0 s |
| to 90 | 196,592 | 22,018 | 34 ms | 64 s | 4.1 s |
| to 120 | 195,987 | 8,903 | 49 ms | 92 s | 12 s |
| to 150 | 190,307 | 14,890 | 82 ms | 113 s | 18 s |

**The sequencer seems to give out first.** It elected a leader 15 times in the first minute. Its five voters shared three machines, whose tunnels took 72 to 85% of a core, against 55% on the median machine.
That machine was 29% idle.

### The full target: this is a projection

It stretches the 40 servers over twenty times in load. A read cost them 78 µs in all when 55% were hits, and 94 µs when 41% were. The costs of hearing writes are from an earlier build.

| each server | 400 servers | 100 servers |
| --- | --- | --- |
| cores for its requests | 7.8 to 9.4 | 31 to 38 |
| cores for hearing 600,000 writes | at most 1.3 | at most 1.3 |
| replies to other nodes, each way | 9 to 18 MB/s | 38 to 74 MB/s |
| news of writes, at 38 bytes each | 23 MB/s, and 20 times that out of a relay | 23 MB/s, and 10 times |
| mirrors and excerpts | 15 GB | 15 GB |

So 400 servers would need about 12 cores each, and 100 of 16 would not do. It assumes that writes keep up on hundreds of nodes, which they have not yet.
