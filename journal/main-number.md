# The main number after direct fills, blocks and deriving on bytes

**The aim was 2.5 times `bbb366f`, and it was missed.** The medians were 22,812 and 19,146 reads a second for each core, which is 1.19 times.
That lies within the range of `bbb366f`'s own runs, so even this gain is not established. The two pairs that had a quiet host gave 1.19 and 1.13 times.

`bbb366f` and `80212154` ran in turn on a 32-core virtual machine that ran nothing else. Both were release builds with `TRIBUTARY_PROFILE=off`, each driven by its own
`tributary bench --generator-cores 14 --duration 15 --check-keys 3000`: three nodes of two cores, scale 0.01, and new data each time. No run had a wrong or stale answer.

| run | build | reads/s/core | waited for the host's CPUs, s | hits | read p99, ms | ack p99, ms | visible p99, ms | peak, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | `bbb366f` | 19,146 | 0.6 | 87.1% | 4.06 | 21.4 | 21.9 | 1,894 |
| 2 | `80212154` | 22,812 | 0.4 | 84.8% | 3.56 | 19.9 | 21.2 | 1,936 |
| 3 | `bbb366f` | 23,375 | 0.3 | 87.2% | 4.75 | 20.7 | 22.5 | 1,801 |
| 4 | `80212154` | 26,318 | 3.2 | 84.8% | 2.37 | 18.5 | 19.4 | 1,977 |
| 5 | `bbb366f` | 12,796 | 23.2 | 86.9% | 3.30 | 21.3 | 22.0 | 1,768 |
| 6 | `80212154` | 9,486 | 79.8 | 84.9% | 4.72 | 24.8 | 26.4 | 1,792 |

The host was busy during the last pair, and the benchmark marked run 6 as bound by its generator. Those two say little about either build.

- **CPU for each request**, without polling, was 45 and 35 µs in runs 1 and 3, and 35 and 30 µs in runs 2 and 4. Their rates differ, and a higher rate spreads the fixed costs further.
- **A feed is now hardly slower than a count.** Their p90s were 0.84 and 0.78 ms in run 4, against 1.26 and 0.78 in run 3. So what is left is probably common to all requests. No profile was taken here.
- **Peak memory was higher in every pair**, by 1 to 10%, where the aim was no more. Run 4, the highest, also served three times as many reads as run 3.
- **Hits fell by over two points.** Writes were acknowledged and visible slightly sooner in the quiet pairs.

Not measured here: guided builds, Zipf 0.8, data on disk, writes alone, and the other apps.

## After digests, memos and the work on promise 5

**It fell to 0.86 times `bbb366f`, and the cause is not known.** The method was the same, on another such machine, whose host was quiet throughout. No answer was wrong or stale.

| run | build | reads/s/core | peak of the warm-up, requests/s | cores at work | hits | read p99, ms | ack p99, ms | visible p99, ms | peak, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | `bbb366f` | 17,584 | 152,833 | 4.16 | 87.1% | 1.63 | 16.5 | 16.9 | 1,833 |
| 2 | `4c8cd70b` | 17,469 | 205,173 | 3.94 | 83.1% | 3.30 | 24.0 | 29.5 | 1,853 |
| 3 | `bbb366f` | 20,681 | 180,132 | 4.91 | 87.2% | 4.92 | 21.5 | 26.5 | 1,774 |
| 4 | `4c8cd70b` | 16,813 | 185,906 | 4.38 | 82.9% | 3.65 | 26.4 | 27.4 | 1,887 |
| 5 | `bbb366f` | 19,664 | 151,726 | 4.85 | 87.1% | 4.22 | 20.9 | 23.5 | 1,822 |
| 6 | `4c8cd70b` | 15,941 | 198,876 | 4.39 | 82.9% | 4.28 | 29.1 | 30.1 | 1,933 |

It saturates 1.3 times higher, and its p90 is lower, but it meets the limit at only half of its saturation, where `bbb366f` does at over two thirds. So the loss is in the slowest few percent. All three guards are worse too.

At scale 0.003 and 130,000 requests a second, side by side on a machine with a busy host, `ff84a342` and about this build could hardly be told apart: read p99s of 7.6 and 8.5 ms, the same CPU, and
no module's share different by half a point. `--thrift never` changed nothing there. So the cause may need the standard data, or may be older than `ff84a342`.

**Guided builds were worse still.** These are single runs at the standard scale, two at a time on separate cores of one machine, with nine generator cores each and 10 or 8 s at the final rate.

| pair | build | reads/s/core | peak of the warm-up | ack p99, ms | |
| --- | --- | --- | --- | --- | --- |
| 1 | `bbb366f` | 21,908 | 214,799 | 23.1 | |
| | `c0c38723` | 15,755 | 221,383 | 25.9 | |
| 2 | `ff84a342` | 19,514 | 228,640 | 18.7 | |
| | `c0c38723` | 12,501 | 237,145 | 27.0 | driven by `ff84a342`'s generator, marked as bound by it, and profiled for 6 s |

So the cause probably came after `ff84a342`. In that profile, the stretches in which a core served nobody were mostly idling and compactions of the last level. The generator was late too, on cores of its own.
One suspect is the change that keeps Ribbon filters to the last level, which was never timed.

## After helpings

[The cause of the fall was found](helpings.md). **The number is now 1.13 times `bbb366f` with profiles and 1.19 without, against the aim of 2.5.** The ranges overlap in both.
The method was the same, each table on a machine of its own. No answer was wrong or stale. Without profiles:

| build | reads/s/core | peak of the warm-up | cores at work | hits, % | read p99, ms | ack p99 | visible p99 | peak, MiB | waited for the host, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `bbb366f` | 20,558 | 158,580 | 4.90 | 87.07 | 4.48 | 20.4 | 24.7 | 1,956 | 0.81 |
| `87d9a824` | 26,554 | 204,763 | 4.84 | 83.94 | 3.73 | 22.3 | 23.3 | 1,826 | 0.23 |
| `bbb366f` | 21,088 | 162,684 | 4.69 | 87.24 | 4.03 | 19.6 | 21.1 | 1,777 | 0.24 |
| `87d9a824` | 25,029 | 217,505 | 4.72 | 83.95 | 2.69 | 20.9 | 20.9 | 1,874 | 0.32 |
| `bbb366f` | 22,210 | 181,976 | 4.74 | 87.23 | 3.39 | 19.5 | 19.3 | 1,807 | 0.24 |
| `87d9a824` | 21,457 | 198,223 | 4.78 | 83.82 | 2.38 | 20.7 | 23.0 | 1,907 | 5.24 |

Each with its own fresh profile. Watches, window functions and some fixes came after `d6dad3fb`.

| build | reads/s/core | peak of the warm-up | cores at work | hits, % | read p99, ms | ack p99 | visible p99 | peak, MiB | waited for the host, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `bbb366f` | 26,245 | 202,340 | 5.33 | 86.97 | 4.70 | 22.7 | 24.4 | 1,879 | 0.36 |
| `d6dad3fb` | 28,925 | 223,116 | 5.11 | 83.85 | 3.97 | 23.8 | 24.0 | 1,840 | 2.04 |
| `bbb366f` | 25,101 | 218,105 | 4.85 | 87.27 | 4.87 | 21.5 | 23.0 | 1,817 | 1.71 |
| `d6dad3fb` | 29,582 | 202,263 | 4.74 | 83.56 | 2.81 | 20.1 | 21.5 | 1,845 | 6.01 |
| `bbb366f` | 28,940 | 197,977 | 5.43 | 87.05 | 4.83 | 22.0 | 21.8 | 1,915 | 0.69 |
| `d6dad3fb` | 30,235 | 206,804 | 4.83 | 83.69 | 2.73 | 20.7 | 23.3 | 1,823 | 1.15 |

A fixed rate of 33,600 for each core had passed on the machine where the fix was made. That had a warm restart and no search, and `bbb366f` was not run beside it, so it says nothing of the ratio.
Ours stops with 0.9 to 1.2 cores only polling, and the profile adds less to it than to `bbb366f`. Neither is explained.

These are single runs on a third machine, two at a time on separate cores, with `d6dad3fb` and its profile.

- Five minutes at a fixed 27,906 reads/s/core, with no search: p99 0.86 ms, ack p99 17.8, visible p99 18.4, 1,946 MiB at peak, and nothing wrong.
- The floor, on one core at scale 0.005: 127,459 reads/s. We have 23% of that, against an aim of 60%.
- The other apps at scale 0.2 for 4 s, in pages a second against `bbb366f`: `docket` 35,255 and 32,223, and **`huddle` 20,478 and 23,952, which is slower**. `bazaar` made 24,336, and `bbb366f` twice ended it with `40003`.

Zipf 0.8 and data on disk were not compared.

`baseline` was not run again. It [never meets the limit](baseline.md). The last release's comparisons with both rivals in one sitting, and with data on disk, are [here](benchmarks-928db49.md).

### What is left

Every sample of one node at 165,000 requests a second, in a build with no profile, before the write buffer was doubled. The floor is a prototype with no replication, whose CPU goes mostly to the kernel's sockets.

| | µs a request |
| --- | --- |
| the kernel, for clients | 6.9 |
| direct fills: mirrors 1.5, the store 1.5, operators and rendering 2.9 | 5.9 |
| the protocol and hits | 2.3 |
| compaction and charts | 2.6 |
| applying, and the log | 2.6 |
| maintenance, Raft, peers, writes' sessions, the workers' loop and the rest | 8.2 |
| **all but polling** | **28.5** |

The aim needs about 13 µs, of which the kernel would take half. No function of ours has over 1.2% of the samples.

## After pages, source keys and the schedule

**The number is 1.44 times `8c35c5ac`, against the aim of 2.2.** The medians were 35,394 and 24,527 reads a second for each core, and the ranges are far apart. The worst run against the other's best gives 1.43.
The method was the same, on one quiet machine. Each build had a profile that had just been trained on it. The two trainings ran side by side, on 16 cores each. No answer was wrong or stale.

| build | reads/s/core | peak of the warm-up | cores at work | µs for a read | hits, % | read p99, ms | ack p99 | visible p99 | peak, MiB | waited for the host, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `8c35c5ac` | 24,527 | 240,461 | 4.80 | 32.6 | 83.7 | 4.75 | 25.5 | 28.8 | 1,794 | 1.95 |
| `0491b8a8` | 36,525 | 281,759 | 4.61 | 21.0 | 87.2 | 3.28 | 16.7 | 17.4 | 1,579 | 0.85 |
| `8c35c5ac` | 24,669 | 168,673 | 4.81 | 32.5 | 83.4 | 3.86 | 23.9 | 25.0 | 1,839 | 5.67 |
| `0491b8a8` | 35,394 | 273,045 | 5.06 | 23.8 | 87.5 | 4.55 | 19.4 | 19.9 | 1,597 | 3.24 |
| `8c35c5ac` | 23,295 | 190,779 | 4.55 | 32.6 | 83.5 | 3.37 | 24.2 | 25.9 | 1,719 | 1.50 |
| `0491b8a8` | 35,377 | 272,971 | 5.03 | 23.7 | 87.4 | 4.97 | 19.4 | 18.4 | 1,574 | 2.91 |

All three guards are better. A read's CPU, less polling and with its share of the writes, is 21 to 24 µs at that rate, where the aim is 17. It stops with 0.9 to 1.3 of the six cores only polling, so the tail sets the number and not the CPU.
No profile was taken.

### The rig for one of forty, after each of those runs

`0491b8a8` drove both builds: `tributary bench forty --server ... --threads 4 --steps stalled,saturated --duration 10 --warmup 12 --check-keys 300`. Each build kept its own data. The wait for the host above includes these runs. No answer was wrong or stale, and none was refused.

| three runs each | `8c35c5ac` | `0491b8a8` |
| --- | --- | --- |
| **at 20,000 requests a second, with stalling neighbours** | | |
| a count's p50, ms | 8.13, 7.46, 7.23 | 0.16, 0.17, 0.18 |
| a count's p99 | 42.6, 43.0, 43.1 | 3.6, 3.6, 3.4 |
| a feed's p99 | 44.1, 44.7, 44.9 | 4.8, 4.9, 4.5 |
| a write's p50 | 79, 78, 90 | 52, 52, 49 |
| a write's p99 | 144, 147, 156 | 72, 72, 68 |
| hits, % | 43, 43, 40 | 71, 71, 72 |
| reads held, %, for 1.8 ms each | | 16, 15, 15 |
| µs for a read | 93, 88, 92 | 51, 53, 54 |
| **saturated** | | |
| µs for a read | 54.3, 50.8, 52.1 | 28.3, 30.2, 32.4 |
| reads a second | 64,062, 66,592, 65,706 | 86,697, 81,555, 76,761 |
| cores of four that only polled | 0.5, 0.6, 0.6 | 1.5, 1.5, 1.5 |

**By CPU a core does 1.7 times as many reads, against the aim of 2.5. By the rate it is only 1.24 times,** since the rig no longer saturates the node.
Its generator's two cores, or its 2,048 connections, are probably the limit. That was not checked. Give it more of both next time, which should also spread the fixed cost of hearing writes further.

Not measured here: Zipf 0.8, data on disk, twelve nodes, the other apps, the rivals and the floor.

## After cells went

**The number is 1.23 times `8c35c5ac`, where it was 1.44, and the ranges overlap.** The warm-up's peak is 1.48 times, and a read takes 22% less CPU, where it took 27% less. No answer was wrong or stale.
Each build had a fresh profile, and they took turns on one machine. The command was `tributary bench` with no flags, so the method differs from the last section's.

| build | reads/s/core | peak of the warm-up | µs for a read | hits, % | read p99, ms | ack p99 | visible p99 | peak, MiB | waited for the host, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `8c35c5ac` | 31,513 | 243,243 | 26.4 | 83.4 | 4.39 | 24.1 | 23.3 | 1,885 | 0.30 |
| `6b8d51fa` | 7,968 | 292,406 | 57.5 | 86.6 | 1.58 | 15.1 | 15.8 | 1,723 | 27.46 |
| `8c35c5ac` | 25,645 | 175,485 | 32.8 | 83.6 | 4.33 | 24.1 | 24.8 | 1,823 | 1.20 |
| `6b8d51fa` | 31,813 | 312,238 | 23.1 | 87.3 | 3.08 | 16.4 | 17.1 | 1,704 | 0.32 |
| `8c35c5ac` | 25,767 | 211,090 | 30.7 | 83.5 | 3.48 | 22.2 | 22.0 | 1,782 | 6.06 |
| `6b8d51fa` | 35,248 | 325,474 | 24.0 | 87.4 | 4.77 | 18.7 | 18.8 | 1,726 | 0.24 |

The worst run waited longest for its host, which is a likely cause and not a proven one.

**A regression is not ruled out.** [Deleting cells](deleting-cells.md) was slower in all five of its own pairs, on a crowded machine, and the profile is now also trained on transactions and on following.
Next, time `e17cd425` against this build, without profiles and then with.

Without profiles, in turn and three times each, `e17cd425` took 26.5, 22.8 and 23.3 µs for a read at saturation, and this build 22.5, 23.2 and 25.5. So no regression shows, though one of under 5% could hide.

## Beside the rivals and the floor

**All on one machine, in turn, the number was 1.27 times `8c35c5ac`, 7.4 times PostgreSQL, and 45% of the floor.** Each build had the profile that was trained on its code.
The command was `tributary bench --generator-cores 14 --duration 15 --check-keys 3000`. The floor is a prototype that does as little as it can for right answers, with no replicas. It had one core, and half the data.

| reads/s for each core | first round | second | third | write p99, ms | peak, MiB |
| --- | --- | --- | --- | --- | --- |
| `1ebdde83` | 30,628 | 23,150 | 35,869 | 14 to 21 | 1,602 to 1,629 |
| `8c35c5ac` | 26,070 | 24,179 | 20,423 | 20 to 27 | 1,834 to 1,848 |
| the floor | 86,607 | 50,160 | 67,634 | 8 to 9 | 934 |
| PostgreSQL | 4,303 | 4,138 | 2,917 | 5 to 7 | 1,626 to 1,643 |
| PostgreSQL with Redis | 3,876 | failed | failed | 6 | 1,651 |

Only the run with Redis had stale or wrong answers: 683 and 13.

**Rare stalls decide these runs.** Our worst ended with a p99 of 1.3 ms and over two cores only polling, after the search had failed at higher rates. The floor's own runs differ by 1.7 times, at a p99 under 1.4 ms, so the machine has stalls of its own.

The two failed runs ended with `cannot connect: no answer for 5s`, as [one did before](rivals.md). The final check began its work on each thread while that thread was still connecting, and this rival takes the most round trips to connect.
It now connects first. *That cause is reasoned, and was not reproduced.*

[A trace of the slowest reads](tail.md) points the same way.

## The release build

**The comparison says nothing of speed, since other tenants took the machine.** The method was the last section's, for the two builds alone. No answer was wrong or stale.

| in order | `8c35c5ac` | `89650a49` | `8c35c5ac` | `89650a49` | `8c35c5ac` | `89650a49` |
| --- | --- | --- | --- | --- | --- | --- |
| reads/s for each core | 24,364 | 0 | 12,900 | 18,768 | 0 | 17,557 |
| read p99, ms | 4.28 | 9,150 | 1.99 | 0.92 | 4,174 | 0.72 |
| peak, MiB | 1,902 | 1,600 | 1,841 | 1,732 | 1,842 | 1,644 |
| waited for the host, s | 0.4 | 311 | 49 | 49 | 286 | 31 |

A zero is a run in which no rate met the limit. The new build had no quiet run, so the published number stays that of `1ebdde83`, and the later changes are untimed by this measure.
