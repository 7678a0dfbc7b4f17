# The benchmarks at `10bd4fb`

This is the record of an earlier build, before [a profile guided the compiler](guided-builds.md). [The current figures](../docs/benchmarks.md) replace it. At `10bd4fb`, Tributary
served 15,001 reads a second for each core, which was 4.4 times PostgreSQL. `93c4bed`, from before mirrors and flat fills, did 16,545 in the same sitting: on three nodes, those had gained nothing.

## Aims and results

| what | aim | measured | |
| --- | --- | --- | --- |
| the main number, against PostgreSQL | 8x | 4.4x; by round 3.9, 5.2, 4.5 | **missed** |
| against PostgreSQL with Redis | 4x | 2.2x; by round 2.0, 2.1, 2.3 | **missed** |
| with room for all results, against PostgreSQL | 12x | 7.3x, in one run at 96.9% hits | **missed** |
| write acknowledgement p99 | 25 ms | 21.1, 18.4, 22.5 | met |
| write-to-visible p99 | 25 ms | 21.1, 19.3, 23.2 | met |
| data on disk, at saturation, against PostgreSQL | 3x | 5.0x; by round 4.6, 5.2, 5.6, [in another sitting](#data-on-disk) | met |
| the main number on twelve nodes, against three | 80% | 52%, in one run of each | **missed** |

**Not measured in this sitting:** the five-minute runs that [the job](../crates/bench/README.md) asks for, pipelined clients, the rivals at
Zipf 0.8 or with more memory, the previous version on disk or on twelve nodes, a slow disk, and the death of a node.

## How they were taken

Commit `10bd4fb`, in one sitting on one 32-core virtual machine (AMD EPYC, Linux 6.18, one disk), with release builds,
PostgreSQL 15 and Redis 7.0. Later commits were not measured. Machines differ by up to 2x, so only figures from one sitting
make a ratio. Every run of the sitting is listed.

- Each main run is `tributary bench --generator-cores 14 --duration 15 --check-keys 5000`, with `--target` for a rival or
  `--server` for the previous version: scale 0.01, six server cores, 20 s of warm-up, a search, and **15 seconds** at the final
  rate. `scripts/rivals` takes the same flags. The rounds had the seeds 433375843, 383844028 and 491856529.
- To save time, a round's four systems loaded their data at once. They were then measured one at a time, in the table's order.
  Those still waiting for their turn were running, but idle. The two versions and the rivals had different sets of six cores.
- The load generator was always the new build's, and was not the limit: at most 53% busy, and at most 0.71 ms late at p99.
- The machine's CPUs waited 37 s in all for their host, 16 s of it during the first runs on disk and those on twelve and three nodes.

## Three nodes, against the rivals

| | round | reads/s/core | p99, ms | p99.9 | ack p99 | visible p99 | peak MiB | hits, % | best short step | saturation | stale | wrong |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| previous, `93c4bed` | 1 | **16,545** | 3.50 | 14.5 | 31.7 | 31.5 | 1,709 | 87.2 | 106,973 | 162,268 | 0 | 0 |
| | 2 | 19,465 | 4.82 | 15.5 | 29.5 | 26.9 | 1,680 | 87.5 | 118,585 | 169,407 | 0 | 0 |
| | 3 | 15,215 | 3.57 | 15.4 | 41.5 | 39.4 | 1,688 | 87.3 | 98,402 | 149,266 | 0 | 0 |
| Tributary, `10bd4fb` | 1 | **15,001** | 3.82 | 9.3 | 21.1 | 21.1 | 1,895 | 87.1 | 109,427 | 156,324 | 0 | 0 |
| | 2 | 13,975 | 2.27 | 7.3 | 18.4 | 19.3 | 1,966 | 86.8 | 114,754 | 163,934 | 0 | 0 |
| | 3 | 15,541 | 4.35 | 9.2 | 22.5 | 23.2 | 1,972 | 87.0 | 127,835 | 171,986 | 0 | 0 |
| PostgreSQL | 1 | 3,834 | 3.40 | 5.8 | 4.1 | 6.8 | 1,618 | | 26,361 | 31,455 | 0 | 0 |
| | 2 | 2,702 | 4.49 | 7.6 | 5.2 | 17.9 | 1,613 | | 19,709 | 29,897 | 0 | 0 |
| | 3 | **3,438** | 3.91 | 7.0 | 5.8 | 7.4 | 1,615 | | 20,911 | 31,720 | 0 | 0 |
| PostgreSQL with Redis | 1 | 7,554 | 4.78 | 9.6 | 9.5 | 121.4 | 1,680 | 99.0 | 48,774 | 78,560 | 1,834 | 12 |
| | 2 | 6,730 | 3.54 | 6.6 | 5.5 | 94.1 | 1,679 | 99.1 | 49,116 | 79,112 | 1,628 | 41 |
| | 3 | **6,887** | 4.54 | 8.9 | 8.2 | 107.1 | 1,674 | 99.0 | 47,305 | 67,578 | 1,219 | 18 |

- Medians are bold. Read latencies are the slowest query's. "Visible" is the worse of ordinary writes and a celebrity's post.
  "Best short step" is the highest rate that passed for 2 s, and "saturation" the best second of the warm-up, in requests/s.
  Redis's hits are of keys, of which one read asks for many.
- Stale and wrong answers are counted over the warm-up and the search too: 25 million reads for Tributary, 8 million with Redis.
- Tributary meets the limit at 52 to 58% of its saturation, where the aim was 80%. The best fixed choice of keys would hit 92%.
- The previous version's writes were slower, but it was also running at higher rates in two rounds. In the third, at nearly the
  same rate, its acknowledgement p99 was 41.5 ms against 22.5.

## Data on disk

Each node has memory for a tenth of what it stores, PostgreSQL has all three nodes' together, and tables are kept out of the page cache.
This is a sitting of its own, alone on a 32-core virtual machine, at `8294379`. That build had no link-time optimisation, and a few switches
for an experiment, left at their defaults. Each system was loaded once with `bench load --on-disk`, and they then took turns with
`--skip-load --on-disk --saturate --generator-cores 14 --warmup 22 --duration 10 --check-keys 1`.

| three rounds | reads/s/core at saturation | read from disk, MiB/s | hits, % | peak MiB |
| --- | --- | --- | --- | --- |
| Tributary | 15,955, 18,869, **17,270** | 61, 60, 50 | 77, 79, 77 | 1,202, 1,255, 1,261 |
| PostgreSQL | **3,447**, 3,660, 3,061 | 15, 17, 15 | | 1,180, 1,180, 1,184 |
| an earlier sitting: Tributary, `10bd4fb` | **5,190**, 7,931, 4,937 | 247, 269, 215 | 61, 68, 61 | 1,866, 2,062, 1,984 |
| and PostgreSQL | 3,577, 4,041, **3,819** | 17, 19, 18 | | 1,182, 1,181, 1,175 |

- Both began each round with empty caches, and had all six cores busy. No answer was stale or wrong, but with `--skip-load` fewer
  things can be checked.
- At saturation Tributary refuses some reads, about 11,000 a second here, and the generator sends them again. They are not counted as
  reads, but each counts as a miss.
- PostgreSQL's writes fell behind, at 184 to 246 a second where the mix has about 300. Our worst round is 3.9 times its best of either sitting.
- **On a disk that takes 10 ms a read**, a key that always hits had a p99 of 2.6 ms against 1.3 on the usual disk, in one pair of runs on a
  busy machine. The aim was at most twice. [The journal](on-disk.md) has those runs, and what changed between the sittings.

## Single runs

Each was alone on the machine, and none gave a wrong answer. Those marked † reused the third round's data, with `--skip-load`.

| flags | reads/s/core | p99, ms | ack p99 | visible p99 | peak MiB | hits, % | saturation | stale |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `--nodes 12 --cores-per-node 1 --scale 0.02` | 8,368 | 4.05 | 23.1 | 25.3 | 6,847 | 84.0 | 184,940 | 2 |
| `--nodes 3 --cores-per-node 1 --scale 0.005` | 16,227 | 4.17 | 17.8 | 17.7 | 1,443 | 85.0 | 79,480 | 0 |
| `--view-memory 6GiB --warmup 75` † | 25,035 | 3.63 | 20.9 | 21.1 | 3,714 | 96.9 | 193,219 | 0 |
| `--zipf 0.8` † | 8,601 | 3.73 | 21.3 | 20.8 | 1,699 | 46.3 | 84,194 | 0 |

- Twelve nodes had 16 generator cores, and three had 7. For each core, twelve do 52% of what three do, and 58% at saturation.
  The two [stale](../crates/bench/README.md) answers were among 10.6 million reads.
- With 6 GiB the caches were not yet fully warm: the best choice of keys would hit 99.5%. Its 7.3x is against PostgreSQL's median above.
