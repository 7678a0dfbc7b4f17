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
