# The second runs on many machines

These came after [mirrors](mirrors.md), and before the tick, the lease, digests and cache nodes. "Now" means then. Current results are in [docs/scale.md](../docs/scale.md).

| what | before [mirrors](mirrors.md) | bar | now | |
| --- | --- | --- | --- | --- |
| calls between nodes for a request, on 40 servers | 1.5 | 0.4 | 0.19 | met |
| simulated, in pods of twelve, 400 nodes against 48: calls for a request | | 1.2 times | 0.92 | met |
| the same: bytes | | 1.5 times | 1.30 | met |
| peak for each server, 40 against 10 | 47% | 85% | at most 80% | **missed** |
| peak on 40, against a bare server's | 29% | 60% | 61% | at the bar |
| at 73% of that: read p99, against the bare server's | over 8 times | 3 times | 6.4 for the median client, 33 for the worst | **missed** |
| and p99 of a write's acknowledgement | 280 ms | 100 ms | 234 ms for the median client, 734 for the worst | **missed** |
| 1,000 nodes, begun cold, for five minutes: writes and reads a second | collapsed at 3,000 requests | 60,000 and 200,000, visible in 1 s | 5,500 and 18,500, visible in 1 s for three and a half of the minutes | **missed** |
| their busiest node's CPU and memory, against the median's | 5.7 times | 3 times | 2.2 and 2.5, at that much lower load | met there |
| the main number on one machine, twelve one-core nodes against three | 28% | 80% | 57%, in [one run of each](benchmarks-928db49.md#single-runs) | **missed** |

These were measured on earlier builds, and not again:

| what | before mirrors | bar | then | |
| --- | --- | --- | --- | --- |
| bytes of frames into a node for a write, on 40 servers at 60,000 writes a second | 180, at 1,400 a second | 50 | 38; the simulator gave 29 both then and since | met then |
| one of 40 slowed to a quarter: the others' read and write p99 | | 1.5 times | 1.28 and 1.08 | met then |
| upqueries for each source key in a herd on 40 | 354 | 40 | 40 usually, 40.9 at worst | at the bar |

## The machines

Sixty virtual machines of 4 cores and 16 GiB: 40 servers and 20 clients. Their network is a tunnel that takes much of each one's
CPU, with a round trip of about 3 ms when idle. They differ in speed, and the slowest clients fell behind first.
**Every figure is from one run**, all on the same machines. Trust the counts, and take latencies and CPU as rough.
The build was `68630b2` with the changes of `058fc05` and `f07ada3`, without link-time optimization, and before [guided builds](guided-builds.md).

The servers are in three zones. Each has three threads that do not poll, scale 0.0025, 29 MiB of view memory (a tenth of the results), and 1 GiB of storage cache,
which includes its mirrors. Percentiles are those of the slowest query. Several clients share a run, so each checks only
[what it can know](../crates/bench/README.md#checking). The *peak* is the most that was served for 8 to 10 s as the offered rate rose, whatever the latency.

## Quillhouse on 10 and 40 servers

![Latency against load on 10 and 40 servers, and what 1,000 nodes served](plots/second-runs.svg)

| servers | reads/s | read p99 in ms: worst client, median | write p99 in ms: worst, median |
| --- | --- | --- | --- |
| 10 | 27,550 | 12, 11 | 43, 39 |
| 10 | 82,542 | 20, 16 | 62, 60 |
| 10 | 137,900 | 39, 26 | 107, 99 |
| 10 | 234,099, and still rising | 124, 51 | 217, 161 |
| 40 | 157,623 | 29, 19 | 84, 79 |
| 40 | 314,738 | 49, 31 | 146, 131 |
| 40 | 452,694 | 84, 59 | 225, 208 |
| 40 | 550,404 | 665, 76 | 734, 234 |
| 40 | 662,039 | 2,824, 108 | 2,947, 314 |
| 40 | **753,727** | 6,201, 1,045 | 6,328, 1,230 |
| 40 bare servers | 421,387 | 13, 9.9 | |
| 40 bare servers | 623,036 | 20, 11.9 | |
| 40 bare servers | **1,232,231** | 49, 34 | |

A *bare server* only sends replies of the mix's sizes, so it shows what the machines allow. Its rate was still rising a little with more connections.
The ten had seven clients, since three missed the start, and served all that those offered. On other machines of this kind, `10bd4fb`
peaked at 626,000, and at 449,000 its median client saw 137 ms for reads and 289 for writes.

| | 10 servers | 40 servers | 40 servers |
| --- | --- | --- | --- |
| requests a second for each | 2,800 | 4,000 | 11,500 |
| calls between nodes for a request | 0.15 | 0.19 | 0.18 |
| cores used by a server | 0.58 | 0.63 | 0.98 |
| mirrors on a server | 199 MB, whole | 517 MB, in slices | 517 MB |

At 11,500 a machine was two thirds busy, and most of that was the tunnel and the kernel. Nearly all of the calls go to a result's owner, and their replies
add about a third to the bytes that a server sends. A write is slow because it takes fifteen hops, each of which queues in the tunnel, and
waits for the slowest healthy node to show it.

## 1,000 nodes

Twenty-five processes on each of the 40 machines, so about a sixth of a core for each. They have one thread, 4 MiB of view memory, 32 MiB of storage cache and
`--write-beat 30`; 1,000 shards; scale 0.0002; 23% writes; ten clients. Each run began with empty caches, some 20 s after loading. That is long enough for
[the mirrors to be seeded](cold-start.md). Nothing was found wrong in either run. Percentiles are the worst client's.

| offered, for 8 to 10 s each | reads/s | writes/s | read p99 | visible p99 |
| --- | --- | --- | --- | --- |
| 24,000, cold | 18,084 | 4,598 | 2.4 s | 3.5 s |
| 40,000 | 30,480 | 7,044 | 2.0 s | 3.5 s |
| 60,000 | 45,712 | 7,463 | 1.9 s | 6.0 s |
| 100,000 | 75,617 | 7,839 | 1.5 s | 3.2 s |
| 260,000 | 104,333 | 7,212 | 5.2 s | 3.6 s |

At `bbb7bde` the first of these rows was 1,157 reads and 259 writes, and the cluster stayed down until the load ended. Now **overload makes it slow, but it goes on serving.**
Writes stop at about 7,500 a second, with the machines 90% busy. Every node [hears every write](hearing.md), at about 6 µs each on these machines.

| five minutes at 24,000 a second | reads/s | writes/s | read p99 | write p99 | visible p99 |
| --- | --- | --- | --- | --- | --- |
| the first 30 s | 18,422 | 5,512 | 6.1 s | 10.8 s | 4.8 s |
| the next 30 s | 18,450 | 5,535 | 262 ms | 971 ms | 762 ms |
| the second minute | 18,512 | 5,561 | 1.1 s | 4.5 s | 2.1 s |
| the third | 18,491 | 5,554 | 230 ms | 513 ms | 530 ms |
| the fourth | 18,437 | 5,560 | 190 ms | 396 ms | 371 ms |
| the fifth | 18,454 | 5,546 | 152 ms | 400 ms | 344 ms |

The stall in the second minute was not explained.

## Faults

| cluster | faults | acknowledged writes | [the history check](../crates/check/README.md) |
| --- | --- | --- | --- |
| the 40 servers, beside 528,000 reads a second (70% of the peak) | A server's death, the sequencer's, and a zone of 13 servers cut off for 15 s. | 75,169 | every promise kept |
| five machines with `--storage-cache 2MiB`; 170 s; `bbb7bde` | Real power loss: of one machine, of two in a row, of all, and of all during a partition. | 124,689 | every promise kept |

On the 40, Quillhouse's own checks found nothing wrong in 84M reads, and no second had fewer than 459,000 around the faults. The median client's read p99 was about 110 ms,
and 491 ms over the 45 s with the cut. Writes sent to the zone that was cut off waited until it was back. The slowest client ended 7 s behind.
The check did not know which nodes were cut off, so it did not test that those refuse writes. [Earlier runs](first-large-runs.md#faults) had more kinds of fault.

## 400 servers: this is a projection

It stretches the runs above ten times in servers and 53 times in load, from three points, so it is given as a range.

| each of 400 servers, at 100,000 reads and 1,500 writes a second | cores | from |
| --- | --- | --- |
| fixed | 0.4 | the line through 0.63 cores at 4,000 requests a second and 0.98 at 11,500, on 40 servers |
| requests | 4.7 | its slope, 47 µs |
| hearing all 600,000 writes | 0.8 to 3.6 | 1.3 µs each in the simulator at 60,000 a second, and 6 µs on the 1,000 nodes |
| further calls, if the storage cache stays at 1 GiB | 7 to 17 | 1.7 to 3.7 calls for a request in the simulator, with pods of twelve and with no mirrors, at [47 µs](first-large-runs.md#a-capacity-model-this-is-a-projection) |
| **in all, with 1 GiB** | **13 to 26** | 5,200 to 10,400 cores |
| **in all, with room for whole mirrors** | **6 to 9** | 2,400 to 3,600 cores. The mirrors would take 8 to 13 GB on each |

Frames would bring each server about 25 MB a second. With small mirrors, **CPU for the calls of wide fills saturates first.** With whole ones
it is hearing the writes, since one task decodes a node's frames and one maintains its results.
