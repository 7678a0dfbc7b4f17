# The first runs on many machines

These predate [mirrors](mirrors.md), and are kept because the decisions that followed rest on them. Current results are in
[docs/scale.md](../docs/scale.md).

The target is 400 servers, 40M reads and 600,000 writes a second. **That has not been shown, nor a tenth of it.**
A tenth of the *data* has: 40 servers on eight machines loaded scale 0.1 in about four minutes, and served it at up to
117,000 reads a second with no wrong answer. **Throughput for each server falls steeply as this cluster grows.**
[The map](scale.md) has the walls that were hit.

| what | bar | measured | |
| --- | --- | --- | --- |
| scale 0.1 on 40 servers, for five minutes | 4M reads, 60,000 writes a second | 82,861 and 1,262, none wrong | **missed** |
| its read p99 | 10 round trips | 1,280 ms; a round trip took 2 ms idle, and 12 to 28 under this load | **missed** |
| its write-to-visible p99 | 250 ms | 866 ms | **missed** |
| throughput for each server, 40 against 5 | 80% | 21% | **missed** |
| 1,000 nodes form | 2 minutes | 2.5 s | met |
| their write-to-visible p99, under the mix with 60,000 writes a second | 1 s | 0.3 to 1.5 s at up to 962 writes and few reads; **the mix itself collapsed** at 3,000 requests | **missed** |
| their busiest node's CPU | 3 times the median's | 5.7 times | **missed** |
| an idle one of them | 2% of a core, 100 MiB | median 1.2% and 62 MiB; at most 3.1% and 363 MiB | met, but **not by the busiest** |
| faults on 40 servers at 70% of the peak | the history check, and the scenarios' limits | nothing wrong; the history check ran only at 18%; two limits exceeded | **missed** |
| growing from 3 to 12 nodes | nothing wrong or lost; throughput follows | nothing; 1.5 times, on twice the machines | met in part |

## The machines

Twelve virtual machines of 8 cores and 32 GiB. No more could be had. Their network is a tunnel that takes up to two
of each one's cores, and **it set every peak below**: a bare TCP round trip took about 2 ms idle and 15 to 55 ms at a peak,
when the machines still had idle time. They also lost up to 45% of their time to neighbours, and they differ in speed.
Every figure is from one run. Trust the counts, and take latencies and CPU as rough.

CPU and memory are each process's own, from `/metrics`, unless said otherwise. Percentiles are those of the worst client
and the slowest query. Several clients share a run, so each checks only [what it can know](../crates/bench/README.md#checking).

## Quillhouse on 5 to 40 servers

Five servers share each machine and its tunnel, at every size. A server is a process with 2 threads that do not poll,
1 GiB of storage cache and 28 MiB of view memory, which is a tenth of the results. It has scale 0.0025 and 256 connections.
The *peak* is the most that was served for 8 to 12 s as the offered rate rose, whatever the latency.

![Peak throughput, messages and CPU from 5 to 40 servers](plots/first-sweep.svg)

| servers | machines: servers, clients | peak reads/s | writes/s | reads/s for each | round trip near the peak | commit |
| --- | --- | --- | --- | --- | --- | --- |
| 5 | 1, 1 | 69,803 | 1,050 | 13,961 | 14 ms | `252691e` |
| 10 | 2, 2 | 114,565 | 1,744 | 11,457 | 2 to 5 ms, at 70% | `252691e` |
| 20 | 4, 4 | 106,972 | 1,611 | 5,349 | 13 to 22 ms | `252691e` |
| 40 | 8, 4 | 117,459 | 1,757 | 2,936 | 17 to 55 ms | `70383c9` |

Five servers on one machine talk over loopback, which flatters them. But the design has its part: a feed's miss
calls about 7 other nodes among 5, and about 40 among 40. Below the peak:

| servers | requests/s for each | messages for a request | CPU for a request | read p99 | visible p99 | round trip |
| --- | --- | --- | --- | --- | --- | --- |
| 5 | 2,800 | 0.83 | 195 µs | 25 ms | 50 ms | 4 ms |
| 10 | 2,800 | 1.11 | 173 µs | 19 ms | 34 ms | 1 to 2 ms |
| 20 | 2,800 | 1.29 | 198 µs | 139 ms | 292 ms | 6 to 18 ms |
| 40 | 2,100 | 2.24 | 263 µs | 1,280 ms | 866 ms | 12 to 28 ms |

The last row is the five-minute run, at 70% of the peak. It checked 25.7M reads, and 109,302 written rows afterwards.
88% of reads hit. Seen from outside, the median machine was 59% busy and the busiest 77%. Replicas were being moved
for balance meanwhile.

Loading scale 0.1, 266M rows with the caches in place, took 255 s at `92ad259`. **At that commit the cold cluster then
collapsed** to 1% of its peak, and refused some feeds for minutes. With the fix, the same rates from a cold restart gave the peak above.

## Growing from 3 to 12 nodes

Scale 0.01, two cores of its own for each node, two client machines, `252691e`. Three nodes on three machines were joined
by nine, making twelve on six, under Quillhouse and [the history check](../crates/check/README.md). In 73 s, 12 shards became 24 and
were spread evenly. Every promise was kept, and the load never fell behind. The peak rose from 81,136 to 123,209 reads a
second. The check's own DDL and transactions account for the spikes that precede the growth.

![Each second of the growth](plots/growth.svg)

## 1,000 nodes

100 processes on each of ten machines, with one thread, 4 MiB of view memory and 8 MiB of storage cache; 1,000 shards;
scale 0.0002; `70383c9`. They formed in 2.5 s, and loaded in 7.

| | median node | busiest |
| --- | --- | --- |
| idle and empty, 5 s after forming | 1.2% of a core, 62 MiB, 50 messages a second | 3.1%, 363 MiB, 150 |
| at 250 writes a second | 1.7% of a core, 79 MiB, 67 messages a second | 9.7%, 341 MiB, 478 |

The node with the most memory is the one on which `init` ran.

**Under the mix, begun cold at 3,000 requests a second, the run never ended.** A bare round trip between the machines took seconds,
and the median process grew to 230 MiB. The likely cause is that each wide fill opens connections to a hundred new peers, but that is not
proved. At `61ac052` the same rate, reached gradually, held for 20 s with a write-to-visible p99 of 652 ms, so this may be a regression.

A fresh cluster then took a load that was four fifths writes, and had only half of its data, since one client started too early.
Nothing was found wrong. Seen from inside, three of the machines were 30 to 45% busy in the second step, and lost 20 to 50% to neighbours.

| seconds | writes/s | reads/s | read p99 | visible p99 | |
| --- | --- | --- | --- | --- | --- |
| 6 | 83 | 23 | 541 ms | 424 ms | |
| 12 | 247 | 62 | 2,152 ms | 1,465 ms | every node's metrics were being read |
| 8 | 962 | 247 | 800 ms | 300 ms | no higher rate was tried |

## Faults

The 40 servers above, in four zones, at `70383c9`. A server was killed, then the sequencer's leader, each for 15 s, and then a
zone of ten servers was cut off from the others for 12 s, though not from the clients.

![Each second of the faults](plots/faults-at-40.svg)

| at 70% of the peak | reads | longest write | |
| --- | --- | --- | --- |
| before | p99 of 0.2 to 0.5 s | 0.4 to 0.9 s | |
| a server's death | kept up; p99 at most 0.42 s | 1.16 s | |
| the sequencer's death | kept up; p99 at most 0.62 s | 1.30 s | **over** the limit of 1 s |
| the zone cut off | fell to 39% for a second; p99 of 3 to 4 s, and 14 s as it healed | 14 s | as before 12 s after it healed |

Quillhouse's checks found nothing wrong in 9.5M reads and 43,747 written rows. The hit rate and p99 of resident keys, on which
[the scenarios](../crates/bench/SCENARIOS.md) also put limits, were not measured. **The history check did not run beside this load**, by a slip in starting it.
It did in a run at 18% of the peak, through the sequencer's death and the cut, and every promise that it can check from outside was kept over
162,218 acknowledged writes.

The herd ran alone, at 30,000 reads a second, and nothing was refused or wrong. But a usual eviction cost **354 upqueries for each source
key, against a limit of 40**. On five local nodes it cost 5. The cause was not found.

The history check has also run by itself against faults from outside:

| cluster | faults | acknowledged writes | verdict |
| --- | --- | --- | --- |
| 5 and 3 nodes, on five 2-core machines; 290 s; `0279b9e` | Real power loss: five times of all machines at once (one during a partition, one on a slow disk), and four times of one. A pause, a one-way cut, delay with loss, a machine replaced by an empty one. | 143,035 on the five | every promise kept |
| The same; `f340b1a` | The same, with another seed and other victims. | 147,924 on the five, 78,780 on the three | every promise kept |
| 3 nodes with `--storage-cache 2MiB` and 5 with the default, side by side on four 8-core machines, one of which had two of the five; 300 s; `5e65044`; seeds 42003 and 42005 | Real power loss: six times of all machines at once (one during a partition, one on slow disks), and four times of one. A pause, a one-way cut, delay with loss. | 194,975 on the three, 245,243 on the five | every promise kept |

In the last of these, freshness was 18 ms at p99, but 6.3 s at worst on the three. One watcher's read had been sent to a machine
just before it lost power, and waited on the dead connection for 6.4 s after the cluster was healthy again.

[The simulator](../crates/sim/README.md) ran seeds 0 to 99,999 at `f340b1a`, in about 8 core-hours: 742,000 faults and
73 million reads, of which 71 could not be checked. No answer was wrong. Seed 37544 failed, through a fault
of the simulator's own that has since been fixed; the other seeds were not run again.

## A capacity model: this is a projection

It stretches the runs above 10 times in servers and 340 times in load.

- **CPU** for one more request was 36 µs with 0.42 messages on 5 servers, and 50 µs with 0.72 on 10. That is 16 µs, and 47 for
  each message. With the fixed cost of a node, it predicts the five-minute run to within a third.
- **Messages.** A lookup of *k* keys on *n* nodes calls *c*(1 - (1 - 1/*c*)^*k*) of them, where *c* is *n*/3. For a feed's 50 keys
  that is 13 on 40 nodes and 42 on 400, and never more than 50. So 1.6 calls to shards for a request become 5.1, beside 0.4 to owners.

| each of 400 servers, at 100,000 reads and 1,500 writes a second | | from |
| --- | --- | --- |
| cores | 28 | the fit. At 40 servers it gives 12, so 8 would not have been enough there |
| network for reads | 240 MB/s each way, and the clients' own | 2,070 bytes a request at 40, and 100 for each further call |
| network for frames | 96 MB/s in, and 770 MB/s out of each of 50 relays | 160 bytes a write at 40 |
| lookups to maintain copies | 110,000 a second | 0.18 for each write on each node, at 40 |
| memory | 28 MiB of views, and about 1.2 GiB in all | measured at the same data for each server, but not the same load |

**CPU for the calls of wide fills saturates first.** The fit should err high there, since at these rates calls seldom shared a
packet. Next is each node's maintainer, a single task whose lookups grow with the whole cluster's writes. Frames come third: a
relay would use 6 of 10 Gbit/s, and less as more of a hot key's changes are netted in each report.

The builds named `252691e` and `70383c9` were made before those commits were rebased, and lack a few changes by which they
were overtaken.
