# Forty servers, after the cliffs were taken out

## The questions, written before the run

The [rig for one of forty](one-of-forty.md) shares one machine, and is calibrated on one earlier run. Only forty machines can say:

1. Do the shorter hold, the one judge of slowness and the end of guests hold up among real neighbours and a real network? What are a count's p50 and the hit rate now?
2. What do compiled plans gain there, and what is the largest cost that is left?
3. Did the budget for background work slow the loading?
4. Can the lean generator send 100,000 a second from these cores, and does `scripts/hosts table` work at this size?

Machines differ twofold, so `8c35c5ac` runs on the same ones.

## The answers

**At its real size the main job still does not run: no rate met the 5 ms limit.** The peak was 1.57M reads a second, against 1.20M for `8c35c5ac` on the same machines, and a limit of 11M. No answer was wrong or stale in 289 million reads.

1. **Hits no longer decay.** They were 73% and then 74% in the second and third steps, where the old build's were 42% and 35%. A count took 5.0 ms at p50 at a fifth of the target, and 7.7 at 1.8M offered. The aim is 0.5. A quarter of all reads are still held, for 8 to 12 ms,
   and an eighth to a quarter came to nodes that stood aside, where they waited 20 to 26 ms. So asking the voters sooner is not enough, and epochs need their schedule.
2. **An answered read costs the median machine 81 µs, against 120,** at 1.8M offered. That is of all the changes together. (The old build's table says 84, since it counts some reads twice.)
   Programs and mirrors are now 7% of the CPU. The kernel is 30%, generic code such as futures and timers 18%, and copying 10%.
   Two thirds of the held reads go back to an earlier epoch, and many are filled again for it: there are 0.32 fills for each read, and 0.26 misses.
3. **Loading is no slower for most:** half the machines were done in 110 s against 122. The last took 177 against 140. It was one of those that lost most time to neighbours.
4. **The generator kept up:** it used 58% of three cores at most, and counted every request as offered. But the servers never took over 1.7M a second, so it has not been seen to send 100,000 on these machines.

### Past its peak, the new build collapsed, and the old one did not

At 2.8M and 4.06M offered, the old build held 1.15M. The new one held 1.5M for fifteen seconds, and then fell to 0.44M, with the median server a third idle or polling.

Three machines, with consecutive names, then got 100,000 to 167,000 calls for lookups each second, and refused 97 to 98% of them. The median machine got 500 to 1,600. All three had lost 10 to 20% of their time to neighbours.
We take them to be the three replicas of one shard, and the story to be this. *It is inferred from those counts, and has not been reproduced.*

1. All three are overloaded by their own clients, and start to shed lookups. A miss of that shard is refused, after asking each.
2. Its client tries again, within 100 ms at most, and keeps its connection meanwhile. So more and more of the 82,000 connections hold a key of that shard.
3. Refusing now takes the three nodes' cores, and everyone else's hits have no connection to go by.

The old build shows the same state from a cold start: for 50 s, five nodes refused 85,000 to 110,000 calls a second each, and reads fell to 18,000. The new one fell to 58,000 then, and recovered in 40 s.
So the state is not new. Whether the new build enters it more easily is **not known**: each ran once, and it needs three weak machines to share a shard.

What would end it: a node that is refused should stop calling that shard for a while and refuse at once, as a retry budget does. And a peer's lookup should outrank a node's own clients, since it serves forty nodes' misses.

## The method

Forty virtual machines of 8 cores (AMD EPYC) in three zones, at scale 0.1, [set up as before](where-the-time-goes.md#the-method) but with the lean generator. `7053d2a6` ran first, and then `8c35c5ac`, each on its own fresh load, **once**.
Both were built incrementally, with no profile and no link-time optimization, so both are slower than a release. The new build was also sampled by `perf` for the last 5 s of each step.
These machines were worse than the last: a bare round trip's p99 was 23 to 55 ms, where it had been 4. The floor's rate of 68,800 for each core is from the earlier machines.

The steps lasted 60, 30, 30, 30 and 20 s, and the first began cold. **Latency runs from when a request was due, so each step inherits the last one's backlog.** The old build never cleared that of its cold start, so only its rates can be compared.

## `7053d2a6`

### Against the limit

|  | 800,000 offered | 800,000 offered | 1,800,000 offered | 2,800,000 offered | 4,060,000 offered |
| --- | --- | --- | --- | --- | --- |
| reads a second | 641,461 | 955,340 | 1,571,610 | 1,178,516 | 443,378 |
| **the limit:** every core at the floor's rate | 11,008,000 | 11,008,000 | 11,008,000 | 11,008,000 | 11,008,000 |
| µs of CPU for a read, less polling, on the median machine | 159 | 106 | 80.5 | 92.6 | 126 |
| a count on the median machine: p50, ms | 14,942 | 4.99 | 7.68 | 5,243 | 27,787 |
| the slowest query there: p50 | 15,466 | 4.99 | 10.5 | 5,243 | 28,312 |
| the slowest query there: p99 | 29,884 | 5,767 | 434 | 15,466 | 34,603 |
| the slowest query's p99 over all clients | 37,749 | 45,089 | 30,933 | 35,652 | 61,866 |
| **the limit:** a bare round trip's p99 | 44.2 | 22.9 | 25.4 | 27.7 | 27.3 |
| writes a second | 9,684 | 14,644 | 23,662 | 18,203 | 6,718 |
| a write on the median machine: p50, ms | 15,466 | 160 | 295 | 5,505 | 28,312 |
| a write there: p99 | 27,263 | 6,160 | 721 | 15,466 | 34,603 |
| a write's p99 over all clients | 38,797 | 45,089 | 31,457 | 35,652 | 61,866 |
| until it is visible: p99 | 1,147 | 754 | 852 | 836 | 557 |
| **the limit:** two syncs and four round trips | 26.4 | 14.4 | 16.4 | 16.1 | 15.1 |
| the busiest generator, % of its cores | 33.9 | 47.6 | 58.2 | 55.4 | 54.8 |

### Phases

|  | half the machines | 90% | the last | which was |
| --- | --- | --- | --- | --- |
| loading, s | 110 | 119 | 177 | node37 |
| mirrors filled, s from the first traffic | 41.5 | 75 | 130 | node19 |
| the slowest query's p99 in step 1, ms | 29,884 | 38,797 | 44,040 | node19 |
| the slowest query's p99 in step 2, ms | 5,767 | 37,749 | 50,332 | node19 |
| the slowest query's p99 in step 3, ms | 434 | 17,826 | 51,380 | node19 |
| the slowest query's p99 in step 4, ms | 15,466 | 28,312 | 63,963 | node19 |
| the slowest query's p99 in step 5, ms | 34,603 | 39,846 | 62,915 | node19 |

### What the servers' cores did, on the median machine

|  | 800,000 offered | 800,000 offered | 1,800,000 offered | 2,800,000 offered | 4,060,000 offered |
| --- | --- | --- | --- | --- | --- |
| computing | 2.29 | 2.09 | 2.46 | 2.4 | 1.91 |
| in the kernel, which includes sending | 1.08 | 1.62 | 1.33 | 1.28 | 1.35 |
| of those two, only polling | 0.0595 | 1 | 0.141 | 0.278 | 0.848 |
| idle | 0.281 | 0.0717 | 0.0503 | 0.144 | 0.459 |
| waiting for the disk | 0.00267 | 0.001 | 0 | 0.002 | 0.0075 |
| taken by other tenants | 0.21 | 0.134 | 0.112 | 0.089 | 0.118 |
| MB sent to peers each second | 13.1 | 2.83 | 3.09 | 4.28 | 5.62 |
| MB of memory | 3,349 | 3,404 | 3,531 | 3,609 | 3,623 |

### For each read

|  | 800,000 offered | 800,000 offered | 1,800,000 offered | 2,800,000 offered | 4,060,000 offered |
| --- | --- | --- | --- | --- | --- |
| answered as `hit` | 0.617 | 0.727 | 0.741 | 0.659 | 0.438 |
| answered as `repeated` | 0.00822 | 0.00628 | 0.00319 | 0.00257 | 0.0036 |
| answered as `filled` | 0.164 | 0.203 | 0.205 | 0.183 | 0.12 |
| answered as `fetched` | 0.0622 | 0.0514 | 0.0442 | 0.0348 | 0.0289 |
| answered as `forwarded` | 0.0201 | 0.00554 | 0.0024 | 0 | 0.00322 |
| answered as `failed` | 0.128 | 0.00701 | 0.0043 | 0.12 | 0.406 |
| `cache_hits_total` | 0.629 | 0.73 | 0.742 | 0.658 | 0.438 |
| `cache_fills_total` | 0.366 | 0.298 | 0.316 | 0.351 | 0.387 |
| `held_read_seconds_count` | 0.195 | 0.248 | 0.248 | 0.245 | 0.106 |
| `shed_reads_total` | 1.06 | 0.0103 | 0.00665 | 0.265 | 0.843 |
| `upqueries_total` | 10.9 | 9.56 | 10.6 | 9.14 | 5.56 |
| `peer_messages_total` | 1.52 | 0.136 | 0.0871 | 0.32 | 0.837 |
| `peer_sent_bytes_total` | 1,060 | 182 | 119 | 153 | 313 |
| `voter_question_seconds_count` | 0.00598 | 0.00808 | 0.00298 | 0.00448 | 0.00991 |

### What was waited for, in step 3

|  | a second, in all | mean on the median machine, ms | p99 there, at most | the worst machine's mean |
| --- | --- | --- | --- | --- |
| `freshness_seconds` | 140 | 212 | 524 | 229 |
| `held_read_seconds` | 391,201 | 12.2 | 65.5 | 27.3 |
| `leaseless_wait_seconds` | 198,137 | 25.9 | 131 | 37.8 |
| `peer_call_seconds{type="epoch.settled"}` | 13,814 | 3.78 | 16.4 | 12.3 |
| `peer_call_seconds{type="shard.read"}` | 77,148 | 57.7 | 1,049 | 84.2 |
| `peer_call_seconds{type="shard.submit"}` | 16,718 | 54.3 | 262 | 69.9 |
| `peer_call_seconds{type="view.read"}` | 3,949 | 35.6 | 262 | 205 |
| `raft_sync_seconds` | 1,131 | 1.25 | 8.19 | 6.01 |
| `request_queue_seconds` | 200,552 | 9.52 | 65.5 | 41 |
| `statement_seconds{kind="cached_read"}` | 175,340 | 28.7 | 1,049 | 168 |
| `statement_seconds{kind="write"}` | 23,768 | 282 | 524 | 394 |
| `view_delay_seconds` | 538 | 24.2 | 65.5 | 86 |
| `voter_question_seconds` | 4,705 | 5.48 | 16.4 | 15 |
| `write_leg_seconds{leg="agreeing"}` | 13.6 | 4.88 | 16.4 | 4.88 |
| `write_leg_seconds{leg="closing"}` | 13.9 | 70.2 | 131 | 70.2 |
| `write_leg_seconds{leg="committing"}` | 14 | 11.5 | 32.8 | 11.5 |
| `write_leg_seconds{leg="queueing"}` | 13.5 | 0.991 | 16.4 | 0.991 |
| `write_leg_seconds{leg="sequencing"}` | 140 | 144 | 262 | 163 |
| `write_leg_seconds{leg="settling"}` | 140 | 68.3 | 262 | 79.5 |
| `write_leg_seconds{leg="showing"}` | 13.8 | 69.1 | 262 | 69.1 |

### Computing, in step 3

|  | % of samples | µs for each read |
| --- | --- | --- |
| the kernel, on workers | 30 | 27 |
| other | 18.5 | 16.6 |
| allocating and copying | 10 | 8.99 |
| the protocol | 7.25 | 6.51 |
| rendering and values | 5.13 | 4.61 |
| shards, Raft and peers | 4.43 | 3.99 |
| polling, and the workers' loop | 4.43 | 3.99 |
| programs and operators | 3.93 | 3.53 |
| epochs and frames | 3.63 | 3.26 |
| policy and serving | 3.58 | 3.22 |
| mirrors | 3.4 | 3.06 |
| maintaining results | 1.89 | 1.7 |
| leases and timers | 1.52 | 1.36 |
| applying | 1.45 | 1.3 |
| the store | 0.42 | 0.378 |
| the log | 0.246 | 0.221 |
| compacting and saving | 0.219 | 0.197 |

### Why the last were last, in step 3

|  | read p99, ms | reads a second | µs for each | % of its time taken by other tenants | % idle or polling | workers waiting for a core | showing an epoch, ms | leases ended |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| the median | 434 | 43,805 | 80.5 | 2.8 | 5.48 | 0.261 | 24.2 | 0 |
| node19 | 51,380 | 13,285 | 185 | 38.7 | 4.66 | -2.46 | 86 | 0 |
| node18 | 31,982 | 19,370 | 122 | 41.8 | 4.73 | -1.24 | 78.9 | 0 |
| node32 | 26,739 | 20,078 | 142 | 24.2 | 4.64 | -0.854 | 61 | 0 |
| node37 | 26,214 | 25,815 | 119 | 21.1 | 3.56 | -0.257 | 59 | 0 |

## `8c35c5ac`, on the same machines

### Against the limit

|  | 800,000 offered | 800,000 offered | 1,800,000 offered | 2,800,000 offered | 4,060,000 offered |
| --- | --- | --- | --- | --- | --- |
| reads a second | 166,429 | 892,190 | 1,198,403 | 1,155,221 | 1,142,224 |
| **the limit:** every core at the floor's rate | 11,008,000 | 11,008,000 | 11,008,000 | 11,008,000 | 11,008,000 |
| µs of CPU for a read, less polling, on the median machine | 341 | 99 | 83.8 | 85.3 | 84.4 |
| a count on the median machine: p50, ms | 3,736 | 49,283 | 17,302 | 21,496 | 20,447 |
| the slowest query there: p50 | 4,129 | 49,283 | 17,826 | 21,496 | 20,972 |
| the slowest query there: p99 | 49,283 | 57,672 | 24,642 | 22,544 | 21,496 |
| the slowest query's p99 over all clients | 50,332 | 66,060 | 77,595 | 51,380 | 45,089 |
| **the limit:** a bare round trip's p99 | 55 | 41.8 | 31.7 | 26.8 | 28.1 |
| writes a second | 2,532 | 13,496 | 18,252 | 17,617 | 17,314 |
| a write on the median machine: p50, ms | 4,129 | 50,332 | 17,826 | 21,496 | 20,972 |
| a write there: p99 | 48,234 | 51,380 | 24,642 | 22,544 | 21,496 |
| a write's p99 over all clients | 48,234 | 65,012 | 77,595 | 51,380 | 45,089 |
| until it is visible: p99 | 1,114 | 1,212 | 950 | 819 | 819 |
| **the limit:** two syncs and four round trips | 35.9 | 22.7 | 19.5 | 16.7 | 17.1 |
| the busiest generator, % of its cores | 26.1 | 42.1 | 49.1 | 53.6 | 54.6 |

### Phases

|  | half the machines | 90% | the last | which was |
| --- | --- | --- | --- | --- |
| loading, s | 122 | 130 | 140 | node30 |
| mirrors filled, s from the first traffic | 83.7 | 103 | 135 | node32 |
| the slowest query's p99 in step 1, ms | 49,283 | 52,429 | 52,429 | node1 |
| the slowest query's p99 in step 2, ms | 57,672 | 69,206 | 75,497 | node32 |
| the slowest query's p99 in step 3, ms | 24,642 | 62,915 | 85,983 | node37 |
| the slowest query's p99 in step 4, ms | 22,544 | 30,933 | 85,983 | node37 |
| the slowest query's p99 in step 5, ms | 21,496 | 30,409 | 53,477 | node19 |

### What the servers' cores did, on the median machine

|  | 800,000 offered | 800,000 offered | 1,800,000 offered | 2,800,000 offered | 4,060,000 offered |
| --- | --- | --- | --- | --- | --- |
| computing | 2.31 | 2.51 | 2.74 | 2.84 | 2.86 |
| in the kernel, which includes sending | 0.841 | 1.09 | 1.03 | 0.97 | 0.946 |
| of those two, only polling | 0.0723 | 0.0202 | 0.00626 | 0 | 0 |
| idle | 0.324 | 0.0997 | 0.0634 | 0.0517 | 0.0555 |
| waiting for the disk | 0.00533 | 0 | 0 | 0 | 0 |
| taken by other tenants | 0.415 | 0.227 | 0.157 | 0.0977 | 0.127 |
| MB sent to peers each second | 19 | 10.1 | 5 | 3.96 | 3.95 |
| MB of memory | 2,986 | 3,214 | 3,371 | 3,451 | 3,501 |

## What to do next, by size

1. **Stop holding reads,** by the schedule, and by reads at an earlier epoch that cost no second fill.
2. **End the collapse** above, and warm mirrors before traffic comes. A cold start costs 40 s.
3. **Move slow machines' clients.** The four worst lost 21 to 42% of their time, and their clients waited for 26 to 51 s.
4. **A write's 295 ms** is 70 for closing an epoch and 69 for showing it, at only 14 epochs a second, and 54 for its shard.
5. **The kernel, futures and copying** are 58% of a read. Results and their upkeep are a small part, so pages alone cannot give twice the rate.
