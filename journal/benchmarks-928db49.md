# The benchmarks at `928db49`

On [Quillhouse](../crates/bench/README.md), Tributary serves **24,978 correct reads a second for each core** with three replicas. That is
**6.9 times** PostgreSQL with one copy, **3.1 times** PostgreSQL with Redis, and 1.4 times its own previous version. All are medians of three 20-second runs.
In one run of five minutes, at a rate set 5% below that median, it served **23,708** with a p99 of 1.9 ms.

![Latency against load](../docs/plots/latency.svg)

The aim was to double the previous version's number, and that was missed. What it did gain came almost entirely from [letting a profile guide the compiler](guided-builds.md).
[Three other applications](../crates/bench/apps/README.md) and [larger clusters](../docs/scale.md) have pages of their own.

## Aims and results

| what | aim | measured | |
| --- | --- | --- | --- |
| the main number, against PostgreSQL | 8x | 6.9x; by round 6.6, 6.5, 8.4 | **missed** |
| against PostgreSQL with Redis | 4x | 3.1x; by round 3.0, 2.6, 4.0 | **missed** |
| with room for all results, against PostgreSQL | 12x | 6.8x, in one run that was not yet warm | **missed** |
| write acknowledgement p99 | 25 ms | 25.0, 23.6, 20.7; over five minutes 19.9 | met narrowly here, but [not in a later run](#how-they-were-taken) |
| write-to-visible p99 | 25 ms | **27.7**, 22.0, 21.0; over five minutes 19.3 | missed in one run of four |
| data on disk, at saturation, against PostgreSQL | 3x | 5.4x; by round 4.9, 7.2, 5.4 | met |
| the main number on twelve nodes, against three | 80% | 57%, in one run of each | **missed** |

**Not measured:** five-minute runs of the rivals or with a search, and the rivals with pipelined clients. [Zipf 0.8](#single-runs) was last run on an earlier build.

## How they were taken

Commit `928db49`, in one sitting on one 32-core virtual machine (AMD EPYC, Linux 6.18, one disk), with release builds,
PostgreSQL 15 and Redis 7.0. Five small fixes and a fresh profile came after it. With those (`ecd8ec4`), one run of 15 s on another such machine gave 21,636, with **an
acknowledgement p99 of 28.9 ms and a visible p99 of 35.1**, and nothing stale or wrong. Machines differ by up to 2x, so only figures from one sitting
make a ratio. Every run of the sitting is listed.

- Each main run is `tributary bench --generator-cores 14 --duration 20 --check-keys 3000`, with `--target` for a rival or
  `--server` for another version: scale 0.01, six server cores, 20 s of warm-up, a search, and 20 s at the final
  rate. `scripts/rivals` takes the same flags.
- To save time, all systems loaded their data at once, with the seed 300870316. They were then measured one at a time, in the table's order. In the first
  round, those still waiting were running, but idle. **Later runs restarted on the same data** (`--skip-load`), so fewer things could be checked in them.
- The two versions and the rivals had different sets of six cores. The load generator was always the new build's. In the main runs it was at most 53% busy, and 0.37 ms late at p99.
- The machine's CPUs waited 8 s in all for their host, 5 s of it in the first round.

## Three nodes, against the rivals

| | round | reads/s/core | p99, ms | p99.9 | ack p99 | visible p99 | peak MiB | hits, % | best short step | saturation | stale | wrong |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| previous, `93c4bed` | 1 | 15,460 | 4.54 | 16.8 | 35.1 | 32.6 | 1,701 | 87.3 | 100,023 | 142,889 | 0 | 0 |
| | 2 | 23,658 | 3.72 | 11.3 | 28.3 | 24.7 | 1,436 | 87.3 | 144,185 | 182,687 | 0 | 0 |
| | 3 | **18,023** | 2.10 | 3.8 | 18.4 | 18.3 | 1,451 | 87.2 | 123,657 | 166,365 | 0 | 0 |
| Tributary, `928db49` | 1 | 23,699 | 4.12 | 9.9 | 25.0 | 27.7 | 2,328 | 87.3 | 172,719 | 246,741 | 0 | 0 |
| | 2 | **24,978** | 3.75 | 8.4 | 23.6 | 22.0 | 1,636 | 87.1 | 205,187 | 230,580 | 0 | 0 |
| | 3 | 29,981 | 2.77 | 6.5 | 20.7 | 21.0 | 1,727 | 87.0 | 232,169 | 260,901 | 0 | 0 |
| PostgreSQL | 1 | **3,597** | 4.47 | 7.8 | 6.3 | 6.7 | 1,617 | | 27,854 | 31,301 | 0 | 0 |
| | 2 | 3,868 | 3.62 | 8.6 | 4.9 | 5.9 | 1,618 | | 25,015 | 35,736 | 0 | 0 |
| | 3 | 3,573 | 3.99 | 10.1 | 5.1 | 5.7 | 1,621 | | 24,445 | 39,373 | 0 | 0 |
| PostgreSQL with Redis | 1 | **8,001** | 3.59 | 7.7 | 7.7 | 78.0 | 1,681 | 99.0 | 48,723 | 88,485 | 1,791 | 26 |
| | 2 | 9,456 | 4.51 | 11.2 | 12.3 | 69.2 | 1,677 | 99.0 | 57,571 | 82,245 | 0 | 1 |
| | 3 | 7,570 | 4.27 | 9.0 | 9.3 | 77.4 | 1,676 | 99.0 | 46,118 | 74,283 | 0 | 0 |

- Medians are bold. Read latencies are the slowest query's. "Visible" is the worse of ordinary writes and a celebrity's post.
  "Best short step" is the highest rate that passed for 2 s, and "saturation" the best second of the warm-up, in requests/s.
  Redis's hits are of keys, of which one read asks for many.
- Stale and wrong answers are counted over the warm-up and the search too: 38 million reads for Tributary, 9 million with Redis. Only the first round could notice most of them.
- Runs of one system differ by up to a half. Against the previous version the rounds give 1.53, 1.06 and 1.66 times. Tributary's peak memory was 14 to 37% higher.
- Tributary meets the limit at 58 to 70% of its saturation, where the aim was 80%. The best fixed choice of keys would hit 92%.

The five-minute run was offered 144,406 requests a second. Its p99.9 was 8.3 ms, it hit 87.0% of reads in 1,881 MiB, and none of 45 million answers was stale or wrong.

## Against the first version

[`baseline`](baseline.md) has never met the limit in a long run, so it is compared at saturation: `--saturate --connections 300`, for 8 s after 14 of warm-up. It had eight generator cores, which were about half busy.

| reads/s/core at saturation | round 1 | 2 | 3 |
| --- | --- | --- | --- |
| `baseline`, `248b0b9` | 12,913 | 13,525 | **13,336** |
| Tributary | 39,684 | **41,752** | 42,636 |

That is 3.1 times.

## Data on disk

Each node has memory for a tenth of what it stores, PostgreSQL has all three nodes' together, and tables are kept out of the page cache.
They took turns with `--skip-load --on-disk --saturate --warmup 22 --duration 10`, and began each round with empty caches.

| three rounds | reads/s/core at saturation | read from disk, MB/s | hits, % | peak MiB |
| --- | --- | --- | --- | --- |
| Tributary | 23,477, 26,996, **23,939** | 103, 110, 99 | 80, 81, 81 | 1,515, 1,468, 1,550 |
| PostgreSQL | 4,756, 3,774, **4,431** | 25, 19, 22 | | 1,190, 1,173, 1,179 |

- Our worst round is 4.9 times PostgreSQL's best. Our three processes together took 24 to 31% more memory than it did.
- At saturation Tributary refuses some reads, and the generator sends them again. They are not counted as reads, but each counts as a miss.
- **On a disk that takes 10 ms a read**, a key that always hits had a p99 of 2.6 ms against 1.3 on the usual disk, in one pair of runs of an earlier build on a
  busy machine. The aim was at most twice. [The journal](on-disk.md) has those runs.

## Single runs

These are from [the sitting before](guided-builds.md#what-it-gained), on a machine of the same kind, with a guided build of `91d8b97`. There the main number was 27,023, and PostgreSQL's 3,738 in one run.
Each lasted 10 or 15 s, and none gave a stale or wrong answer.

| flags | reads/s/core | p99, ms | ack p99 | visible p99 | peak MiB | hits, % | saturation |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `--nodes 12 --cores-per-node 1 --scale 0.02` | 15,845 | 3.57 | 23.9 | 22.3 | 7,301 | 85.4 | 292,912 |
| `--nodes 3 --cores-per-node 1 --scale 0.005` | 27,880 | 4.39 | 17.7 | 17.2 | 1,464 | 85.4 | 101,420 |
| `--view-memory 6GiB --warmup 60` | 25,285 | 2.45 | 19.9 | 20.6 | 3,417 | 96.0 | 247,756 |
| `--pipeline 16 --saturate` | 57,161 | | | | 1,863 | 86.0 | |

- For each core, twelve nodes do 57% of what three do, and 72% at saturation.
- With 6 GiB the caches were still filling: the best choice of keys would hit 99.6%. It was no faster than with a tenth of the results.
- At `--zipf 0.8`, [an earlier build](benchmarks-10bd4fb.md#single-runs) served 8,601 with 46% hits, or 57% of its main number.

## Writes, hits and failures

These were last measured in full on [an earlier build](benchmarks-b8036e7.md#writes), in single runs: 89,000 single-row
inserts a second on twelve cores, 1.1 million rows a second by `COPY`, 2 ms for a lone write, and about as many hits for each core as Redis.

A node's death was [measured again](failover.md#measured-again), on a noisy machine. In the second of the kill, resident keys' p99 was 2.8 and 6.4 times
the usual, which **misses** the bar of 2. With 20 GB of views on each node, 85% full, the survivors' keys lost none of their hit rate, in one run.
