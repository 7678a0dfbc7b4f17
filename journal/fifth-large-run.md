# Forty servers, with the schedule and pages

## The questions, written before the runs

The rig shares one machine's clock, cores and loopback. Only forty machines can say:

1. Do [words](schedule.md) arrive in time on a real network, among saturated nodes? What are a count's p50, the share of reads held, and a write's legs now?
2. Is [the collapse](fourth-large-run.md#past-its-peak-the-new-build-collapsed-and-the-old-one-did-not) gone, past the peak and from a cold start?
3. What does a read cost with pages, and what is the largest cost that is left?

Machines differ twofold, so `8825258c` runs on the same ones.

The second run, after that one's findings, asks:

4. What does a release build reach, with its profile and link-time optimization?
5. Do slow machines' clients move to others, and what is left of their tail with four machines held to a third of their CPU?
6. Does the schedule keep the promises on real clocks, through the loss of a server and of the sequencer's leader?

## The answers

**The best run peaked at 2.89M reads a second, against 1.57M in [the last](fourth-large-run.md), on other machines. The aim is 4M and the limit 11M. A second run, on much worse machines, peaked at 1.76M. No rate met the 5 ms limit.**
No answer was wrong or stale in 498 million reads.

1. **Words arrive while a round trip takes about 4 ms.** They gave 97% of bounds at 0.8M, where a count took 0.45 ms at p50 (5.0 before), and 2.0 ms at 1.8M. The slowest query's p99 was 13.8 ms, beside a bare round trip's 16.7.
   11% of reads are still held, for 3 ms, which is the doubt about the root's clock. A write takes 102 ms against the aim of 50: its shard 15, sequencing 32, showing 30, and the promise 25.
2. **The collapse is gone.** Under 0.2% of reads failed at 4.06M offered, and the cold start lost nothing. `8825258c` lost most of its first minute on the second run's machines, and then served 35,000 reads on each machine that reported, where this build served 38,500 on average.
3. **A read costs 48.5 µs at saturation,** with no profile. The kernel is 38% of it, and 5 of those points are waking a client on the same machine. Our largest function has 2.7%. 4M needs about 36 µs on every machine, the slow ones included.
4. **Not answered.** The release build ran on machines of which eight lost a quarter to a half of their time and more, and a bare round trip took 6 to 15 ms at p50 and about 180 at p99. It cost 77 and 57 µs where the first run's cost 96 and 69, but the machines differ.
5. **Clients move, but too few and too late.** 100 to 440 connections a second were ended, and the median machine took on more than its share. Yet the worst machines' clients still waited for 14 to 52 s.
   With four more held to a third of their time, 16 to 18 nodes were late, and the aims for slow machines were missed by far.
6. **Nothing was lost or went backward,** in 36,358 acknowledged writes of the history check beside 1.8M offered, through the killing of a server and then of the sequencer's leader. Writes showed in 56 ms at p99.
   **Its verdict on cached keys was "broken":** a watcher's connection to one node was lost twice, while the cluster was healthy. That machine seems to be the one that lost two thirds of its time, so we take it for the moving of clients, which the check does not expect. *That was not confirmed.*

### A new cliff: promises end at 50 ms

In the second run's third step the promise reached `LONGEST_PROMISE`. From the fourth on it was zero, and it never came back, even once the four machines were let go. Nearly half of all reads were then held, fills rose from 0.35 to 0.53 for each read, and the peak stayed at 1.76M.
Whether the network alone or the overload kept it there is not known. A promise that is too short for most nodes would still serve the others, so it should stay at its longest and not drop to nothing.

*A wrong guess:* that the control threads waited for cores behind polling workers, since a hop took 5.5 ms. A bare handshake took 4.3 to 5.2 ms in the same run.

## What to do next, by size

1. Remove that cliff, and find why the slowest machines keep clients that wait.
2. A write's seven round trips: a tree of one level, and two commits in flight.
3. The 3 to 5% of reads that fetch a key set the p99, and 26% are still filled.
4. Loading takes 111 to 124 s for half the machines, against about 23. Nothing was done about it.

## The method

As [before](fourth-large-run.md#the-method): forty virtual machines of 8 cores at scale 0.1, with a server on four and a generator on three. **Each build ran once,** and each step inherits the last one's backlog.
The first run was `f414d513`, built incrementally with no profile or link-time optimization, for 30, 25, 30, 25 and 20 s. It did not move clients.
The second was `fab89d25`, a release build with a fresh profile, for 25, 20, 25, 20, 20, 25 and 25 s. In its fourth and fifth steps four nodes were stopped for 20 ms in every 30.
`8825258c` ran just before it on the same machines, built like the first, for 55 and 30 s. Only 26 of its generators reported, and 32 in the run with faults.

## The first run: `f414d513`

### Against the limit

|  | 800,000 offered | 800,000 offered | 1,800,000 offered | 2,800,000 offered | 4,060,000 offered |
| --- | --- | --- | --- | --- | --- |
| reads a second | 787,603 | 787,342 | 1,673,906 | 2,353,227 | 2,886,341 |
| **the limit:** every core at the floor's rate | 11,008,000 | 11,008,000 | 11,008,000 | 11,008,000 | 11,008,000 |
| µs of CPU for a read, less polling, on the median machine | 107 | 96 | 68.8 | 55 | 48.5 |
| a count on the median machine: p50, ms | 0.592 | 0.448 | 1.98 | 1,278 | 3,080 |
| the slowest query there: p50 | 0.976 | 0.656 | 2.62 | 1,278 | 3,080 |
| the slowest query there: p99 | 75.8 | 13.8 | 77.8 | 2,228 | 6,554 |
| the slowest query's p99 over all clients | 467 | 135 | 8,651 | 22,544 | 28,312 |
| **the limit:** a bare round trip's p99 | 24.6 | 16.7 | 21.1 | 19.3 | 19 |
| writes a second | 11,952 | 12,010 | 25,470 | 35,683 | 43,876 |
| a write on the median machine: p50, ms | 113 | 102 | 127 | 1,442 | 3,211 |
| a write there: p99 | 385 | 188 | 221 | 2,425 | 6,685 |
| a write's p99 over all clients | 639 | 279 | 8,913 | 22,544 | 28,312 |
| until it is visible: p99 | 369 | 221 | 369 | 401 | 467 |
| **the limit:** two syncs and four round trips | 18.1 | 15.2 | 18.5 | 16.9 | 15.7 |
| the busiest generator, % of its cores | 40 | 41.2 | 54.9 | 69.2 | 77.5 |

### Phases

|  | half the machines | 90% | the last | which was |
| --- | --- | --- | --- | --- |
| loading, s | 124 | 134 | 137 | node9 |
| mirrors filled, s from the first traffic | 0 | 0 | 0 | node0 |
| the slowest query's p99 in step 1, ms | 75.8 | 508 | 1,507 | node13 |
| the slowest query's p99 in step 2, ms | 13.8 | 164 | 688 | node23 |
| the slowest query's p99 in step 3, ms | 77.8 | 5,374 | 21,496 | node23 |
| the slowest query's p99 in step 4, ms | 2,228 | 14,942 | 38,797 | node23 |
| the slowest query's p99 in step 5, ms | 6,554 | 15,466 | 39,846 | node23 |

### What the servers' cores did, on the median machine

|  | 800,000 offered | 800,000 offered | 1,800,000 offered | 2,800,000 offered | 4,060,000 offered |
| --- | --- | --- | --- | --- | --- |
| computing | 1.84 | 1.79 | 2.08 | 2.25 | 2.26 |
| in the kernel, which includes sending | 1.77 | 1.88 | 1.58 | 1.55 | 1.61 |
| of those two, only polling | 1.24 | 1.47 | 0.437 | 0.00249 | 0 |
| idle | 0.141 | 0.141 | 0.0923 | 0.0612 | 0.042 |
| waiting for the disk | 0.00467 | 0.0056 | 0.00233 | 0 | 0 |
| taken by other tenants | 0.168 | 0.232 | 0.173 | 0.0804 | 0.0705 |
| MB sent to peers each second | 5.02 | 1.72 | 2.36 | 2.28 | 2.64 |
| MB of memory | 3,074 | 3,129 | 3,293 | 3,412 | 3,521 |

### For each read

|  | 800,000 offered | 800,000 offered | 1,800,000 offered | 2,800,000 offered | 4,060,000 offered |
| --- | --- | --- | --- | --- | --- |
| answered as `hit` | 0.704 | 0.707 | 0.702 | 0.699 | 0.706 |
| answered as `repeated` | 0 | 0 | 0 | 0 | 0 |
| answered as `filled` | 0.2 | 0.237 | 0.251 | 0.261 | 0.26 |
| answered as `fetched` | 0.0574 | 0.0528 | 0.0447 | 0.038 | 0.0324 |
| answered as `forwarded` | 0.0388 | 0.00352 | 0.00101 | 0 | 0 |
| answered as `failed` | 0 | 0 | 0 | 0.00165 | 0.00151 |
| `cache_hits_total` | 0.785 | 0.781 | 0.776 | 0.765 | 0.759 |
| `cache_fills_total` | 0.286 | 0.301 | 0.304 | 0.311 | 0.298 |
| `held_read_seconds_count` | 0.116 | 0.114 | 0.145 | 0.0844 | 0.0404 |
| `shed_reads_total` | 0 | 0 | 0.00124 | 0.00207 | 0.00192 |
| `upqueries_total` | 8.27 | 9.7 | 9.77 | 9.16 | 8.68 |
| `peer_messages_total` | 0.169 | 0.129 | 0.0872 | 0.066 | 0.0518 |
| `peer_sent_bytes_total` | 281 | 136 | 108 | 87.1 | 71.1 |
| `voter_question_seconds_count` | 0 | 0 | 0 | 0 | 0 |

### What was waited for, in step 2

|  | a second, in all | mean on the median machine, ms | p99 there, at most | the worst machine's mean |
| --- | --- | --- | --- | --- |
| `apply_queue_seconds` | 11,207 | 0.212 | 4.1 | 1.32 |
| `freshness_seconds` | 361 | 86 | 262 | 91.4 |
| `held_read_seconds` | 90,403 | 3.04 | 16.4 | 15.1 |
| `leaseless_wait_seconds` | 12,906 | 28.1 | 262 | 56 |
| `peer_call_seconds{type="epoch.extend"}` | 480 | 5.32 | 16.4 | 7.44 |
| `peer_call_seconds{type="epoch.fetch_frames"}` | 0.36 | 5.36 | 8.19 | 13.4 |
| `peer_call_seconds{type="epoch.plea"}` | 384 | 81.2 | 131 | 82 |
| `peer_call_seconds{type="epoch.promise"}` | 786 | 5.95 | 32.8 | 5.95 |
| `peer_call_seconds{type="epoch.read_clock"}` | 77.5 | 5.65 | 32.8 | 11.8 |
| `peer_call_seconds{type="epoch.roll"}` | 370 | 6.1 | 32.8 | 6.1 |
| `peer_call_seconds{type="epoch.settled"}` | 1,156 | 5.51 | 32.8 | 11.7 |
| `peer_call_seconds{type="epoch.time"}` | 1.56 | 6.43 | 8.19 | 39.6 |
| `peer_call_seconds{type="host.knock"}` | 0.04 | 21 | 32.8 | 21 |
| `peer_call_seconds{type="seed.survey"}` | 38.7 | 5.74 | 16.4 | 10.6 |
| `peer_call_seconds{type="shard.gather"}` | 1.04 | 6.76 | 8.19 | 22 |
| `peer_call_seconds{type="shard.ping"}` | 14 | 14.7 | 32.8 | 23.7 |
| `peer_call_seconds{type="shard.read"}` | 42,233 | 4.45 | 16.4 | 11.7 |
| `peer_call_seconds{type="shard.submit"}` | 13,703 | 14.9 | 65.5 | 17.3 |
| `peer_call_seconds{type="view.read"}` | 2,817 | 6.83 | 32.8 | 18.1 |
| `peer_call_seconds{type="view.which_are_resident"}` | 39 | 21.5 | 65.5 | 21.5 |
| `peer_queue_seconds` | 13,274 | 0.184 | 2.05 | 1.33 |
| `raft_sync_seconds` | 5,964 | 1.13 | 8.19 | 3.66 |
| `request_queue_seconds` | 100,811 | 0.258 | 4.1 | 17.2 |
| `statement_seconds{kind="cached_read"}` | 48,315 | 4.86 | 32.8 | 52.9 |
| `statement_seconds{kind="write"}` | 12,333 | 104 | 262 | 133 |
| `view_delay_seconds` | 3,588 | 1.51 | 8.19 | 10.7 |
| `voter_question_seconds` | 397 | 18.4 | 65.5 | 25.2 |
| `write_leg_seconds{leg="agreeing"}` | 29.1 | 25.2 | 65.5 | 25.2 |
| `write_leg_seconds{leg="closing"}` | 98.9 | 8.63 | 16.4 | 8.63 |
| `write_leg_seconds{leg="committing"}` | 92.3 | 8.67 | 32.8 | 8.67 |
| `write_leg_seconds{leg="queueing"}` | 92.1 | 2.44 | 32.8 | 2.44 |
| `write_leg_seconds{leg="sequencing"}` | 361 | 32.5 | 131 | 39.7 |
| `write_leg_seconds{leg="settling"}` | 361 | 53.1 | 131 | 56.3 |
| `write_leg_seconds{leg="showing"}` | 82.1 | 30 | 131 | 30 |

### Why the last were last, in step 3

|  | read p99, ms | reads a second | µs for each | % of its time taken by other tenants | % idle or polling | workers waiting for a core | showing an epoch, ms | leases ended |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| the median | 77.8 | 44,388 | 68.8 | 4.32 | 13.2 | 0.502 | 3.72 | 0 |
| node23 | 21,496 | 13,380 | 144 | 55.9 | 6.86 | 2.22 | 57.9 | 0 |
| node36 | 13,369 | 24,936 | 140 | 6.56 | 3.26 | 0.392 | 33.1 | 0 |
| node26 | 9,437 | 30,467 | 96.8 | 23.5 | 4.05 | 0.636 | 23.5 | 0 |
| node11 | 5,898 | 36,995 | 94.6 | 3.43 | 3.98 | 0.41 | 13 | 0 |

### Computing, in step 5

|  | % of samples | µs for each read |
| --- | --- | --- |
| the kernel, on workers | 38.3 | 19.2 |
| other | 14.6 | 7.33 |
| allocating and copying | 7.49 | 3.75 |
| rendering and values | 5.36 | 2.68 |
| polling, and the workers' loop | 5.05 | 2.53 |
| the protocol | 4.55 | 2.28 |
| mirrors | 4.34 | 2.17 |
| shards, Raft and peers | 4.28 | 2.14 |
| epochs and frames | 3.9 | 1.95 |
| programs and operators | 3.45 | 1.73 |
| policy and serving | 3.06 | 1.53 |
| applying | 2.56 | 1.28 |
| leases and timers | 0.875 | 0.438 |
| maintaining results | 0.576 | 0.288 |
| compacting and saving | 0.562 | 0.281 |
| the store | 0.553 | 0.277 |
| the log | 0.431 | 0.216 |

## The second run: `fab89d25`

### Against the limit

|  | 800,000 offered | 800,000 offered | 1,800,000 offered | 1,800,000 offered | 1,800,000 offered | 2,800,000 offered | 4,060,000 offered |
| --- | --- | --- | --- | --- | --- | --- | --- |
| reads a second | 769,199 | 768,992 | 1,538,597 | 1,343,730 | 1,378,881 | 1,622,968 | 1,756,553 |
| **the limit:** every core at the floor's rate | 11,008,000 | 11,008,000 | 11,008,000 | 11,008,000 | 11,008,000 | 11,008,000 | 11,008,000 |
| µs of CPU for a read, less polling, on the median machine | 87.7 | 76.6 | 57 | 72.9 | 67 | 65.6 | 61.1 |
| a count on the median machine: p50, ms | 0.544 | 0.624 | 3.39 | 1,212 | 1,081 | 5,243 | 12,321 |
| the slowest query there: p50 | 0.912 | 0.96 | 4.74 | 1,212 | 1,114 | 5,243 | 12,321 |
| the slowest query there: p99 | 42 | 45.1 | 258 | 2,425 | 2,753 | 10,486 | 14,418 |
| the slowest query's p99 over all clients | 5,636 | 14,418 | 16,777 | 29,360 | 40,894 | 48,234 | 52,429 |
| **the limit:** a bare round trip's p99 | 135 | 185 | 194 | 181 | 193 | 168 | 183 |
| writes a second | 11,638 | 11,707 | 23,225 | 20,642 | 20,973 | 24,652 | 26,738 |
| a write on the median machine: p50, ms | 96.3 | 92.2 | 172 | 1,409 | 1,278 | 5,374 | 12,583 |
| a write there: p99 | 258 | 336 | 467 | 2,556 | 2,949 | 10,748 | 14,680 |
| a write's p99 over all clients | 5,636 | 14,680 | 16,777 | 29,360 | 40,894 | 49,283 | 52,429 |
| until it is visible: p99 | 573 | 819 | 852 | 1,180 | 1,147 | 885 | 967 |
| **the limit:** two syncs and four round trips | 21.7 | 24 | 48.3 | 53.6 | 51.1 | 51.4 | 58.4 |
| the busiest generator, % of its cores | 30.9 | 31.5 | 51.2 | 50.8 | 50.9 | 56.1 | 60.9 |

### Phases

|  | half the machines | 90% | the last | which was |
| --- | --- | --- | --- | --- |
| loading, s | 111 | 127 | 132 | node23 |
| mirrors filled, s from the first traffic | 0 | 0 | 0 | node0 |
| the slowest query's p99 in step 1, ms | 42 | 1,540 | 13,107 | node0 |
| the slowest query's p99 in step 2, ms | 45.1 | 3,342 | 18,350 | node0 |
| the slowest query's p99 in step 3, ms | 258 | 15,204 | 26,739 | node0 |
| the slowest query's p99 in step 4, ms | 2,425 | 28,836 | 39,846 | node0 |
| the slowest query's p99 in step 5, ms | 2,753 | 38,797 | 52,429 | node0 |
| the slowest query's p99 in step 6, ms | 10,486 | 38,797 | 63,963 | node31 |
| the slowest query's p99 in step 7, ms | 14,418 | 35,652 | 63,963 | node31 |

### What the servers' cores did, on the median machine

|  | 800,000 offered | 800,000 offered | 1,800,000 offered | 1,800,000 offered | 1,800,000 offered | 2,800,000 offered | 4,060,000 offered |
| --- | --- | --- | --- | --- | --- | --- | --- |
| computing | 1.45 | 1.32 | 1.65 | 1.93 | 1.99 | 2.07 | 2.15 |
| in the kernel, which includes sending | 1.92 | 1.91 | 1.71 | 1.52 | 1.55 | 1.55 | 1.56 |
| of those two, only polling | 1.34 | 1.33 | 0.412 | 0.0321 | 0.128 | 0.0619 | 0.051 |
| idle | 0.201 | 0.249 | 0.2 | 0.193 | 0.155 | 0.131 | 0.132 |
| waiting for the disk | 0.00641 | 0.008 | 0.004 | 0.0035 | 0.0025 | 0.0012 | 0 |
| taken by other tenants | 0.342 | 0.482 | 0.306 | 0.252 | 0.231 | 0.142 | 0.16 |
| MB sent to peers each second | 3.71 | 1.15 | 1.61 | 1.44 | 1.4 | 1.32 | 1.19 |
| MB of memory | 3,057 | 3,099 | 3,216 | 3,302 | 3,378 | 3,449 | 3,533 |

### For each read

|  | 800,000 offered | 800,000 offered | 1,800,000 offered | 1,800,000 offered | 1,800,000 offered | 2,800,000 offered | 4,060,000 offered |
| --- | --- | --- | --- | --- | --- | --- | --- |
| answered as `hit` | 0.685 | 0.694 | 0.675 | 0.726 | 0.702 | 0.732 | 0.728 |
| answered as `filled` | 0.222 | 0.25 | 0.276 | 0.232 | 0.257 | 0.233 | 0.24 |
| answered as `fetched` | 0.0674 | 0.0549 | 0.0483 | 0.0397 | 0.0366 | 0.0331 | 0.0306 |
| answered as `forwarded` | 0.0249 | 0 | 0 | 0 | 0 | 0 | 0 |
| answered as `failed` | 0 | 0 | 0 | 0.0022 | 0.00389 | 0.00101 | 0 |
| `cache_hits_total` | 0.782 | 0.787 | 0.784 | 0.775 | 0.766 | 0.762 | 0.756 |
| `cache_fills_total` | 0.312 | 0.318 | 0.352 | 0.527 | 0.496 | 0.534 | 0.503 |
| `held_read_seconds_count` | 0.113 | 0.114 | 0.179 | 0.462 | 0.393 | 0.442 | 0.371 |
| `shed_reads_total` | 0 | 0 | 0 | 0.00255 | 0.00431 | 0.00134 | 0.00126 |
| `upqueries_total` | 9.15 | 10.1 | 10.1 | 13.2 | 12.8 | 13.9 | 13.4 |
| `peer_messages_total` | 0.169 | 0.127 | 0.0839 | 0.0802 | 0.0782 | 0.0613 | 0.0568 |
| `peer_sent_bytes_total` | 227 | 121 | 99.9 | 92.5 | 96.1 | 77.3 | 75 |
| `voter_question_seconds_count` | 0 | 0 | 0 | 0.00116 | 0.00112 | 0.00115 | 0.00108 |

### Computing, in step 3

|  | % of samples | µs for each read |
| --- | --- | --- |
| the kernel, on workers | 40.5 | 29.4 |
| other | 17.6 | 12.8 |
| allocating and copying | 8.39 | 6.1 |
| polling, and the workers' loop | 5.82 | 4.23 |
| mirrors | 4.29 | 3.11 |
| shards, Raft and peers | 4.17 | 3.03 |
| policy and serving | 3.43 | 2.5 |
| applying | 2.89 | 2.1 |
| the protocol | 2.66 | 1.93 |
| programs and operators | 2.64 | 1.92 |
| rendering and values | 2.1 | 1.52 |
| leases and timers | 1.8 | 1.31 |
| the log | 1.51 | 1.09 |
| epochs and frames | 1.27 | 0.925 |
| the store | 0.479 | 0.348 |
| maintaining results | 0.32 | 0.233 |
| compacting and saving | 0.0927 | 0.0674 |

### What was waited for, in step 5

|  | a second, in all | mean on the median machine, ms | p99 there, at most | the worst machine's mean |
| --- | --- | --- | --- | --- |
| `apply_queue_seconds` | 9,538 | 0.567 | 8.19 | 19.9 |
| `freshness_seconds` | 153 | 158 | 524 | 222 |
| `held_read_seconds` | 543,617 | 34.7 | 131 | 119 |
| `leaseless_wait_seconds` | 222,245 | 103 | 524 | 335 |
| `peer_call_seconds{type="epoch.ask"}` | 1.3 | 94 | 131 | 228 |
| `peer_call_seconds{type="epoch.canvass"}` | 4.59 | 146 | 262 | 281 |
| `peer_call_seconds{type="epoch.extend"}` | 770 | 16.5 | 65.5 | 165 |
| `peer_call_seconds{type="epoch.fetch_frames"}` | 2.5 | 134 | 262 | 228 |
| `peer_call_seconds{type="epoch.plea"}` | 295 | 82.9 | 262 | 144 |
| `peer_call_seconds{type="epoch.promise"}` | 781 | 19.6 | 65.5 | 19.6 |
| `peer_call_seconds{type="epoch.read_clock"}` | 76.6 | 18 | 65.5 | 239 |
| `peer_call_seconds{type="epoch.recall"}` | 0.1 | 28.4 | 65.5 | 28.4 |
| `peer_call_seconds{type="epoch.roll"}` | 259 | 19.6 | 65.5 | 19.6 |
| `peer_call_seconds{type="epoch.settled"}` | 5,045 | 11.8 | 65.5 | 142 |
| `peer_call_seconds{type="epoch.testify"}` | 1.95 | 87.3 | 524 | 87.3 |
| `peer_call_seconds{type="epoch.time"}` | 1.95 | 20.7 | 32.8 | 202 |
| `peer_call_seconds{type="epoch.try_links"}` | 0.199 | 217 | 524 | 217 |
| `peer_call_seconds{type="epoch.verified"}` | 1.6 | 25 | 262 | 25 |
| `peer_call_seconds{type="gateway.load"}` | 181 | 38.3 | 262 | 164 |
| `peer_call_seconds{type="host.knock"}` | 0.0501 | 15.7 | 16.4 | 15.7 |
| `peer_call_seconds{type="replica.echo"}` | 7.85 | 35 | 262 | 68 |
| `peer_call_seconds{type="replica.snapshot.v1"}` | 1.89 | 48.4 | 262 | 48.4 |
| `peer_call_seconds{type="seed.survey"}` | 34.6 | 129 | 262 | 211 |
| `peer_call_seconds{type="shard.gather"}` | 3.3 | 38.4 | 65.5 | 107 |
| `peer_call_seconds{type="shard.ping"}` | 20.5 | 98.6 | 262 | 196 |
| `peer_call_seconds{type="shard.read"}` | 46,450 | 17.1 | 131 | 130 |
| `peer_call_seconds{type="shard.submit"}` | 19,402 | 42.2 | 262 | 138 |
| `peer_call_seconds{type="shard.submit.relayed"}` | 0.598 | 106 | 262 | 230 |
| `peer_call_seconds{type="view.read"}` | 406 | 67.9 | 262 | 130 |
| `peer_call_seconds{type="view.which_are_resident"}` | 3,135 | 36.4 | 262 | 136 |
| `peer_queue_seconds` | 12,722 | 0.84 | 8.19 | 15.6 |
| `raft_sync_seconds` | 4,789 | 1.1 | 8.19 | 11.2 |
| `request_queue_seconds` | 175,863 | 6.75 | 65.5 | 31.7 |
| `statement_seconds{kind="cached_read"}` | 69,732 | 29.2 | 262 | 730 |
| `statement_seconds{kind="write"}` | 21,038 | 222 | 524 | 543 |
| `view_delay_seconds` | 1,709 | 6.94 | 32.8 | 142 |
| `voter_question_seconds` | 1,555 | 22 | 65.5 | 175 |
| `write_leg_seconds{leg="agreeing"}` | 25.5 | 19.2 | 65.5 | 19.2 |
| `write_leg_seconds{leg="closing"}` | 97.1 | 8.8 | 32.8 | 8.8 |
| `write_leg_seconds{leg="committing"}` | 50.1 | 19.3 | 65.5 | 19.3 |
| `write_leg_seconds{leg="queueing"}` | 50.1 | 14.6 | 65.5 | 14.6 |
| `write_leg_seconds{leg="sequencing"}` | 153 | 66.1 | 131 | 108 |
| `write_leg_seconds{leg="settling"}` | 153 | 92.1 | 262 | 114 |
| `write_leg_seconds{leg="showing"}` | 43.2 | 67.1 | 131 | 67.1 |

### Why the last were last, in step 5

|  | read p99, ms | reads a second | µs for each | % of its time taken by other tenants | % idle or polling | workers waiting for a core | showing an epoch, ms | leases ended |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| the median | 2,753 | 39,465 | 67 | 5.77 | 10.6 | 0.378 | 6.94 | 0 |
| node0 | 52,429 | 764 | 1,106 | 61.2 | 16.3 | 0.0461 | 24.9 | 0 |
| node31 | 45,089 | 2,752 | 496 | 59 | 9.64 | 0.378 | 90.7 | 0 |
| node33 | 44,040 | 357 | 1,930 | 54.6 | 21.9 | 0.283 | 11.1 | 0 |
| node36 | 40,894 | 1,258 | 639 | 58.6 | 19.5 | -1.06 | 13.3 | 0 |

## `8825258c`, on the second run's machines

### Against the limit

|  | 520,000 offered | 1,170,000 offered |
| --- | --- | --- |
| reads a second | 106,732 | 904,937 |
| **the limit:** every core at the floor's rate | 11,008,000 | 11,008,000 |
| µs of CPU for a read, less polling, on the median machine | 417 | 83.2 |
| a count on the median machine: p50, ms | 1,966 | 19,399 |
| the slowest query there: p50 | 2,556 | 21,496 |
| the slowest query there: p99 | 44,040 | 47,186 |
| the slowest query's p99 over all clients | 44,040 | 53,477 |
| **the limit:** a bare round trip's p99 | 37.5 | 28.2 |
| writes a second | 1,635 | 13,609 |
| a write on the median machine: p50, ms | 2,163 | 23,069 |
| a write there: p99 | 42,992 | 45,089 |
| a write's p99 over all clients | 42,992 | 52,429 |
| until it is visible: p99 | 885 | 1,180 |
| **the limit:** two syncs and four round trips | 35.4 | 20 |
| the busiest generator, % of its cores | 22.8 | 55.2 |
