# The benchmarks at `b8036e7`

This is the record of earlier builds, against the aims of that time. [The current figures](../docs/benchmarks.md) replace it. At `b8036e7`, Tributary served
15,281 reads a second for each core, which was 4.2 times PostgreSQL. Both are medians of three runs. The aim was five times.

![Latency against load](plots/latency-b8036e7.svg)

## Method

The main number and its variations are from commit `b8036e7`, in one sitting on one 32-core virtual machine (AMD EPYC,
125 GiB, Linux 6.18, one disk), with release builds, PostgreSQL 15 and Redis 7. Such machines differ by up to 2x in
speed, so only figures from the same sitting make a ratio. [Writes](#writes), hits and scenarios come from another.

- **The nine main runs took turns, alone on the machine.** Its CPUs waited 0.2 to 0.7 s in all for their host during each.
- **The variations ran two at a time**, on `--cpus 0-13` and `16-29` but one disk, so one was sometimes loading while
  the other was measured. The CPUs waited 20 s in those 18 minutes. These figures are much noisier.
- **The method has changed** since [the oldest figures](#the-oldest-figures). The generator has eight cores instead of four
  or five, and polls instead of sleeping, for every target, so that servers do not pay for waking it over loopback.

Every run is listed. [A second sitting](#a-second-sitting) gave no ratio, and does not count.

## The bars

| what | bar | measured | |
| --- | --- | --- | --- |
| main number, against PostgreSQL | 5x | 4.2x | **missed** |
| the same, all results in memory | 10x | 5.1x, in one run at 97.5% hits | **missed** |
| against PostgreSQL with Redis | 2x, none stale or wrong | 2.0x in an outside run; none. The 5.9x below was against a handicapped rival | met |
| against `baseline` | reported | it met the limit in no run; about 1.9x its saturation | |
| hits per CPU-second, against Redis | 1.1x | 0.93x for a count, 1.06x for a list | **missed** |
| the same, 16 deep | 1.5x | 0.91x for a count, 1.69x for a list | **missed** for a count |
| hits from 1 to 8 cores | 6.5x | 4.7x to 6.2x, leaving out one odd run | **missed** |
| write acknowledgement p99 | 25 ms | 16.7, 16.8, 18.2 | met |
| write-to-visible p99 | 25 ms | 16.6, 17.7, 19.1 | met |
| the same, a celebrity's post (worst of 15) | 25 ms; 100 at most | 16.8, 19.1, 23.1; over five minutes, a p99 of 36.7 and a worst of 57.6 | met in 30 s, **missed** over five minutes; 100 met |
| votes/s per core, against PostgreSQL | 1x | 1.09x uniform, 17x Zipf | met |
| a lone write's p50 | 5 ms | 2.0 | met |
| single-row writes/s | 50,000 | 89,286 | met |
| `COPY` rows/s | 300,000 | 1,098,975 | met |
| an idle node | 2% of a core | 1.5% | met |
| a vote in 100,000 feeds, against 100 | 2x the CPU | 1.08x | met |
| a miss on a million votes, against ten | 1.5x the time | 0.95x | met |
| lookups for each such miss | 1 | 600 for 598 | **missed** |
| herd | 3 upqueries a source key, no failure | 3, none | met |
| race | no drift | none in 600 s | met |
| crash: resident keys' hit rate | falls under 1 point | 0 at the standard scale; 2.1 and 3.3 at 0.003 | met at the standard scale only |
| crash: their p99 | 2x | 3.4x; 4.1x and 10.6x at 0.003 | **missed** |
| crash: all reads within the limit | 30 s | 3 s at most | met |
| lost shard: others refused; its writes taken | none | none | met |
| lost shard: others' write-to-visible p99 | 1 s | 0.26 s | met |
| lost sequencer: longest write | 1 s | 0.57 and 0.59 s | met |
| lost sequencer: resident keys' p99 | 2x | 3.1x and 11.1x, each in one second | **missed** |
| overload: memory levels off; recovery | 1.1x; 5 s | 1.11x; 1 s | **missed**; met |
| overload: hits' p99 | 5 ms | 3.9 ms in the median second, 9.4 in the worst | met |
| growth of memory | 1.3x the budget | [1.06x](write-cost.md), in one earlier run on a busy machine | met |
| hit rate, against the best fixed keys | 3 points | 5.0, 5.3, 4.9 | **missed** |

## The main number

`scripts/rivals --cpus 0-13 --step 3 --check-keys 10000` takes the same runs in turn. Each is `tributary bench --target TARGET`
with those flags: scale 0.01, six server cores, and **30 seconds** at the final rate. The three rounds had the seeds
156564883, 289847045 and 118233454. [Every step](plots/steps-b8036e7.csv) is kept.

| target | reads/s/core | p99, ms | p99.9 | ack p99 | visible p99 | peak MiB | hits, % | ideal, % | best short step | saturation |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `tributary` | **15,281** | 1.76 | 3.84 | 16.7 | 16.8 | 1,674 | 87.3 | 92.3 | 92,982 | 159,969 |
| | 11,775 | 1.88 | 3.75 | 16.8 | 19.1 | 1,667 | 87.2 | 92.5 | 71,711 | 123,374 |
| | 15,401 | 2.29 | 4.51 | 18.2 | 23.1 | 1,785 | 87.2 | 92.1 | 115,841 | 125,065 |
| `postgres` | 3,686 | 4.94 | 9.21 | 6.6 | 7.6 | 1,615 | | | 24,389 | 31,269 |
| | **3,619** | 3.75 | 6.46 | 4.7 | 6.7 | 1,620 | | | 27,250 | 34,936 |
| | 3,553 | 3.97 | 7.46 | 5.8 | 5.6 | 1,619 | | | 26,705 | 35,255 |
| `postgres-redis` | 2,683 | 4.03 | | | | | | | 36,055 | 46,224 |
| | **2,595** | 4.21 | | | | | | | 34,870 | 56,015 |
| | 2,561 | 4.27 | | | | | | | 34,406 | 44,111 |

- Medians are bold. Read latencies are the slowest query's. "Visible" is the worse of ordinary writes and a celebrity's post.
  "Ideal" is the best fixed choice of keys for the same memory. The last two columns are requests/s: the highest step of
  3 s that passed, and the best single second of the warm-up.
- Round by round, the ratio to PostgreSQL was 4.1, 3.3 and 4.3. Neither gave a stale or wrong answer; Tributary's three runs checked
  23.7 million reads.
- **The `postgres-redis` runs ended without a report.** After the final run had passed, the benchmark of that commit sent
  PostgreSQL a `SHOW CACHES`, and stopped at the error. Their number is 98.5% of the rate that passed, over six cores.
  Their other figures, stale and wrong answers included, were lost.
- A failed long run lowers the rate steeply, so a few spikes cost a lot. That hurt `postgres-redis` most, with four failures
  in each search. By the best short step, Tributary's median is 3.5 times PostgreSQL's and 2.7 times that with Redis.
- In Tributary's first two runs the first step after the warm-up failed twice, so the search never tried a higher rate.

Tributary's median run in full, in milliseconds:

| | count | p50 | p90 | p99 | p99.9 | max |
| --- | --- | --- | --- | --- | --- | --- |
| `vote_count` | 1,380,891 | 0.13 | 0.35 | 0.74 | 2.62 | 8.09 |
| `comment_page` | 552,671 | 0.17 | 0.53 | 1.43 | 3.31 | 11.49 |
| `feed` | 414,595 | 0.19 | 0.72 | 1.76 | 3.84 | 11.64 |
| `top_threads` | 275,994 | 0.14 | 0.40 | 1.04 | 2.92 | 11.26 |
| `front_page` | 138,228 | 0.13 | 0.35 | 0.76 | 2.85 | 7.31 |
| write acknowledgement | 42,197 | 9.32 | 12.89 | 16.66 | 20.09 | 28.22 |
| write to visible | 588 | 9.10 | 13.21 | 16.61 | 19.86 | 19.86 |
| a celebrity's post to a feed | 14 | 12.45 | 15.33 | 16.82 | 16.82 | 16.82 |

### A second sitting

Since two searches had been capped, three more rounds ran at `b4786ca`, on another machine, with `--warmup 50` for Tributary.
Its first run gave 18,409 reads/s/core, with a p99 of 3.10 ms, an ack p99 of 21.9 and nothing stale or wrong. Everything
after that was about four times slower, for a reason that we did not find. All three PostgreSQL runs failed the limit even
at 1,000 requests/s, and Tributary's other two took over three minutes to load, and ran out of time.

### Variations

Single runs, two at a time. Those marked † reused data that earlier runs had written to (`--skip-load`), and so were checked
only under load and by reading written rows back. None gave a stale or wrong answer, as far as it reported.

| flags | reads/s/core | p99, ms | ack p99 | visible p99 | peak MiB | hits, % | ideal, % | saturation |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `--rate 83000 --duration 300` | 13,626 | 2.63 | 22.0 | 36.7 | 1,860 | 87.2 | 92.1 | |
| `--view-memory 6GiB --warmup 90` † | 18,633 | 3.97 | 30.5 | 34.2 | 3,603 | 97.5 | 99.7 | 191,352 |
| `--zipf 0.8` † | 7,925 | 2.86 | 17.6 | 18.1 | 1,636 | 46.8 | 61.9 | 95,384 |
| `--sleeping-generator --generator-cores 5` † | 16,874 | 4.17 | 26.7 | 24.4 | 1,610 | 87.1 | 92.0 | 186,191 |
| the same, with `--target postgres` | 3,358 | 3.91 | 4.6 | 5.3 | 1,622 | | | 28,222 |
| `--pipeline 16` † | no result | | | | | | | 227,822 |

- The five-minute run was at 90% of the median rate, and passed. Its slowest p99.9 was 10.3 ms, and its slowest read 199 ms.
- With 6 GiB nothing was evicted, but the caches were still filling, at 2.5 GiB.
- The sleeping generator is the older method. Its one pair gives 5.0x, which is within the spread of the `plain` searches
  below: these runs do not show that polling changes the ratio.
- The pipelined search ran out of time. It had passed one short step at 68,347 requests/s, and failed a long run there.
- [`baseline`](baseline.md) failed three runs at 30,000 requests/s, with p99s of 43 to 84 ms. PostgreSQL at
  Zipf 0.8 was left out for lack of time.

### The cost of TLS

Two clusters with the same data, one of them `--secure`, took turns on the same cores, beside the variations above.
Each round was a search with `--duration 20`, and then 8 s at `--rate 55000`. All but the first searches are †.

| three rounds | `plain` | `--secure` |
| --- | --- | --- |
| reads/s/core | **13,562**, 11,043, 19,583 | 9,432, 14,274, **12,854** |
| saturation, requests/s | 108,925, 160,805, **152,769** | 98,882, 151,819, **134,820** |
| cores at work at 55,000/s, not counting polling | 3.12, 3.31, **3.16** | 3.51, **3.29**, 3.02 |
| p99 at 55,000/s, ms | 1.46, 1.47, 1.47 | 12.32, 1.38, 1.30 |
| ack p99 at the searched rate, ms | 18.5, 20.5, 22.9 | 15.4, 23.5, 36.9 |

By the medians TLS costs 5% of the number and 4% more CPU, both far inside the noise. Only saturation was lower in
every round, by 6 to 12%. No answer was stale or wrong.

### The oldest figures

From `2503212`, with the sleeping generator and up to four benchmarks at once, on another machine of the same kind.

| older | reads/s/core | stale | wrong |
| --- | --- | --- | --- |
| `tributary` | 7,115, **9,044**, 9,827 | 0 | 0 |
| `postgres` | 2,567, **3,325**, 3,611 | 0 | 0 |
| `postgres-redis` | 0, **1,239**, 2,677 | 1,376 to 1,759 a run | 43 to 66 a run |
| `tributary`, 4 GiB, still filling | 4,350 | 2 | 0 |
| `postgres --zipf 0.8` | 2,610 | 0 | 0 |

## Writes

This and the next two sections are **single runs on another machine**: a 32-core virtual one (Intel Xeon, 125 GiB, one
disk), which ran nothing else unless a row says so.

`tributary bench writes --cores-per-node 4 --scale 0.003` at `588707d`, and with `--target postgres`. Twelve cores, no wrong
answer. PostgreSQL's run had the lost shard's scenario beside it, on other cores.

| | Tributary, /s | p50, ms | p99 | PostgreSQL, /s | p50, ms | p99 |
| --- | --- | --- | --- | --- | --- | --- |
| lone inserts | 487 | 1.97 | 4.13 | 3,256 | 0.29 | 0.52 |
| inserts | 89,286 | 16.8 | 26.1 | 61,151 | 8.29 | 29.0 |
| votes, Zipf | 53,477 | 27.8 | 49.6 | 3,225 | 1.21 | 2,460 |
| votes, uniform | 33,116 | 43.2 | 115 | 30,358 | 17.2 | 51.4 |
| `COPY` | 1,098,975 | | | 1,698,348 | | |

Under Zipf, PostgreSQL's 576 connections update the same few counters, so the uniform figure is the fairer one, and its
margin is within the noise. It was 1.5x at `006be26` on the other kind of machine, with a RocksDB option that could lose
keys. Three idle nodes used 4.6% of a core together, up from 2.6%.

## Hits

`tributary bench hits --duration 2` at `588707d`. Thousands of hits a second, with every server core busy. Its generator sleeps.

| rows | keys | depth | Redis | 1 core | 2 | 4 | 8 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 1 | 1 | 162 | 161 | 249 | 447 | 784 |
| 1 | 1,000 | 1 | 163 | 153 | 252 | 346 | 711 |
| 50 | 1 | 1 | 143 | 90 | 242 | 293 | 704 |
| 50 | 1,000 | 1 | 131 | 138 | 242 | 400 | 715 |
| 1 | 1 | 16 | 1,429 | 1,328 | 2,382 | 4,365 | 7,621 |
| 1 | 1,000 | 16 | 1,339 | 1,208 | 2,141 | 3,266 | 7,506 |
| 50 | 1 | 16 | 436 | 515 | 1,047 | 1,831 | 2,967 |
| 50 | 1,000 | 16 | 307 | 519 | 985 | 1,882 | 2,895 |

The bars use the rows with 1,000 keys. The 90 is out of line with its row, and would make eight cores 7.8 times one.
Three quarters of an unpipelined hit [is the kernel's](hit-cost.md), for Redis too.

## Scenarios

[What each does](../crates/bench/SCENARIOS.md). None gave a wrong answer or lost a write. Plots keep each stretch's most unusual value.
Each `crash` found its own peak by a short search, and the later runs on as many nodes were given that peak.

| `tributary bench …` | commit | notes |
| --- | --- | --- |
| [`herd --scale 0.001`](../docs/plots/herd.svg) | `5e65044` | 50,000 reads/s. |
| [`race --scale 0.001`](../docs/plots/race.svg) | `fab41f7` | 14,000 writes and 1,265 evictions a second; 11,700 results compared. Tests ran beside it. |
| [`crash --nodes 5`](../docs/plots/crash.svg) | `588707d` | A peak of 115,996/s. Resident p99 was usually 0.79 ms, at worst 2.7, and over twice the usual in 4 of 70 s. The lost shard ran beside it. |
| `crash --nodes 5 --scale 0.003` | `3a3e4d0` | 125,025/s. Usually 1.1 ms, at worst 4.5, and over twice in 15 s. |
| `crash --scale 0.003` | `3a3e4d0` | 117,463/s. Usually 1.0 ms, at worst 10.8, and over twice in 33 s. The two survivors run at 105% of their peak. |
| [`lost-sequencer --scale 0.003`](../docs/plots/lost-sequencer.svg) | `5e65044` | Usually 0.95 ms, and 3.0 in the second of the kill. |
| the same, with `--nodes 5` | `5e65044` | Usually 1.1 ms, and 12.6 three seconds after the kill. One second before the kill had 11.6. |
| [`lost-shard --scale 0.001 --cores-per-node 1 --peak 20000`](../docs/plots/lost-shard.svg) | `588707d` | Lost for 300 s. Its writes resumed 1 s after the restart. An older run's 1.58 s of staleness did not recur, and its cause is unknown. |
| [`overload --scale 0.003`](../docs/plots/overload.svg) | `5e65044` | 53,000 of the flood served and 4,700 refused a second. Memory went from 1,345 to 1,616 MiB. |
| `fan-out --scale 0.001` | `588707d` | 283 µs a vote in 100 feeds, 306 in 100,000. |
| `miss-cost --scale 0.001` | `5e65044` | A median of 0.126 ms with ten votes, 0.120 with a million. Its 600 reads made 600 lookups, but two were counted as hits. |

At scale 0.003 a node has 11 MiB for views. The watched keys are then probably among the coolest that stay, so that a
dead node's hotter keys displace some.
