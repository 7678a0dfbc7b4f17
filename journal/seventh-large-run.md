# Forty servers with clients and voters on machines of their own

## The questions, written before the runs

In [the last run](sixth-large-run.md) each generator shared a machine with its server, and the voters with stores. Only real machines can part them.

1. Can these machines' network carry a client's traffic at all? Four servers answer that, and say how many generators forty need.
2. With four of forty servers held to a third of their CPU, is the p99 of all clients' reads within twice the usual one after 20 s?
3. What does a write take when five voters have the sequencer to themselves? And do 1,000 nodes then take 60,000 writes a second?
4. Under load, what do the loss of a server, of the sequencer's leader and of a zone cost, and does the history check pass beside them?

## The answers

**These machines' network cannot carry the clients' traffic, so parting them judges faults but not speed.** No answer was wrong or stale in 225 million reads.

1. **Only about 80,000 requests a second for each machine.** Its packets go through a tunnel with one thread, which was then full. Among forty servers and 28 generators a bare round trip took 12 to 26 ms at p50 and 47 to 98 at p99.
   They reached 1.19M reads a second with the servers 38% idle, since a connection waits for its answer. So a peak can be measured only with each generator beside its server.
2. **The slow servers are emptied, and the aim still cannot be shown.** After 22 s, three of the four had 0 to 628 reads a second, from 3,500 to 18,500. The fourth still had 6,100, from 16,300.
   All clients' p99 was 1.6 s before the four were slowed, and 2.0 s after. The median generator's was 0.3 s both times. We take that gap for the generators' own machines, since the same few were last in most steps. Their stolen time was not recorded.
3. **A write took 139 ms, and 1,000 nodes took 6,300 writes a second,** where they had taken 20,000. On forty servers a write's legs were 39 ms at its shard, 22 sequencing and 58 settling, beside a limit of 65.
   Among the thousand, three of the five voters' machines lost half of their time to other tenants, and the median server 12 to 17%. In about three minutes one leader set nodes aside 2,817 times and ended 1,450 leases.
   The shards were sent 42,500 calls a second for those 6,300 writes. *So a general shortage of CPU feeds itself,* by churn and by retries. Separate voters were a wrong guess at the cure.
4. **The history check found every promise kept that it can judge from outside,** over 97,935 acknowledged writes. It ran beside 560,000 requests a second, a seventh of the aim, through the loss of a server with its disk, of the sequencer's leader, and of a zone for 12 s.
   Each step served 548,000 reads a second or more. The wiped server was ready in 13.5 s, against the aim of 15. Meanwhile the cluster's hits moved by 0.1 points, and the median generator's p99 went from 193 to 229 ms.
   All clients' p99 went from 0.45 to 5.2 s, by a few generators. Whether the loss caused that is not known. The cut-off zone's 13 or 14 servers fell behind the retained epochs, and began again with empty caches.

Loading took 99 s for half of the generators, against the limit of 23.

## What went wrong

A first run was lost, since 3,000 connections took over 30 s to open through the tunnel, and no generator was ready in time.

## The method

`88f6aec4`, a release build with a fresh profile. **Each run was made once.** Forty servers had four cores of eight, as [before](sixth-large-run.md#the-method). Five voters had machines of four cores, and 28 generators three cores of five.
Each generator sent to every server, over 2,400 connections in all. The first run's steps took 25, 20, 20, 22, 23 and 15 s, and four servers were stopped for 20 ms in every 30 during the fourth and fifth.

| the second run's steps | 1 | 2, 3 | 4 | 5 | 6 | 7 | 8 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| seconds | 25 | 22, 20 | 8 | 40 | 18 | 22 | 15 |
| fault | | four are slowed | | one is wiped | the sequencer's leader dies | a zone is cut off | |

The thousand nodes ran as before, with their generators beside them, for 25, 30 and 25 s.

## Forty servers

### Against the limit

|  | 700,000 offered | 700,000 offered | 1,400,000 offered | 1,400,000 offered | 1,400,000 offered | 1,400,000 offered |
| --- | --- | --- | --- | --- | --- | --- |
| reads a second | 679,260 | 683,188 | 1,121,921 | 1,143,639 | 1,158,121 | 1,187,344 |
| **the limit:** every core at the floor's rate | 11,008,000 | 11,008,000 | 11,008,000 | 11,008,000 | 11,008,000 | 11,008,000 |
| µs of CPU for a read, less polling, on the median machine | 84.6 | 79.3 | 61.1 | 58.2 | 57.2 | 67.4 |
| a count on the median machine: p50, ms | 25.6 | 20 | 1,507 | 4,588 | 8,389 | 10,224 |
| the slowest query there: p50 | 30.2 | 21.5 | 1,507 | 4,588 | 8,389 | 10,224 |
| the slowest query there: p99 | 287 | 147 | 2,621 | 6,947 | 9,699 | 11,010 |
| the slowest query's p99 over all clients | 6,554 | 11,272 | 11,272 | 17,302 | 25,166 | 33,030 |
| **the limit:** a bare round trip's p99 | 83.3 | 56.6 | 73 | 67.4 | 59.6 | 70.8 |
| writes a second | 10,296 | 10,407 | 17,073 | 17,410 | 17,659 | 18,024 |
| a write on the median machine: p50, ms | 184 | 139 | 1,671 | 4,850 | 8,651 | 10,224 |
| a write there: p99 | 868 | 336 | 2,753 | 7,078 | 9,961 | 11,272 |
| a write's p99 over all clients | 6,685 | 11,272 | 11,534 | 17,826 | 25,166 | 33,030 |
| until it is visible: p99 | 672 | 500 | 492 | 983 | 541 | 426 |
| **the limit:** two syncs and four round trips | 76.6 | 64.8 | 107 | 101 | 92.1 | 102 |
| the busiest generator, % of its cores | 37.5 | 38.7 | 50.4 | 51.4 | 51.2 | 50.5 |

### Phases

|  | half the machines | 90% | the last | which was |
| --- | --- | --- | --- | --- |
| loading, s | 99.3 | 102 | 104 | node46 |
| mirrors filled, s from the first traffic | 0 | 0 | 0 | node0 |
| the slowest query's p99 in step 1, ms | 287 | 1,507 | 8,126 | node70 |
| the slowest query's p99 in step 2, ms | 147 | 1,212 | 12,321 | node70 |
| the slowest query's p99 in step 3, ms | 2,621 | 8,651 | 12,059 | node70 |
| the slowest query's p99 in step 4, ms | 6,947 | 17,826 | 20,972 | node64 |
| the slowest query's p99 in step 5, ms | 9,699 | 21,496 | 34,603 | node64 |
| the slowest query's p99 in step 6, ms | 11,010 | 24,117 | 34,603 | node64 |

### What the servers' cores did, on the median machine

|  | 700,000 offered | 700,000 offered | 1,400,000 offered | 1,400,000 offered | 1,400,000 offered | 1,400,000 offered |
| --- | --- | --- | --- | --- | --- | --- |
| computing | 1.64 | 1.53 | 1.78 | 1.83 | 1.87 | 1.9 |
| in the kernel, which includes sending | 1.58 | 1.61 | 1.58 | 1.56 | 1.54 | 1.47 |
| of those two, only polling | 1.38 | 1.38 | 1.15 | 1.31 | 1.18 | 0.977 |
| idle | 0.256 | 0.292 | 0.238 | 0.214 | 0.187 | 0.192 |
| waiting for the disk | 0.014 | 0.013 | 0.00951 | 0.00637 | 0.00912 | 0.00866 |
| taken by other tenants | 0.438 | 0.411 | 0.394 | 0.295 | 0.196 | 0.175 |
| MB sent to peers each second | 2.29 | 1.48 | 1.31 | 1 | 0.964 | 1.26 |
| MB of memory | 3,203 | 3,239 | 3,289 | 3,353 | 3,394 | 3,430 |

### For each read

|  | 700,000 offered | 700,000 offered | 1,400,000 offered | 1,400,000 offered | 1,400,000 offered | 1,400,000 offered |
| --- | --- | --- | --- | --- | --- | --- |
| answered as `hit` | 0.73 | 0.748 | 0.75 | 0.751 | 0.744 | 0.74 |
| answered as `filled` | 0.182 | 0.195 | 0.201 | 0.206 | 0.216 | 0.222 |
| answered as `fetched` | 0.071 | 0.0543 | 0.0476 | 0.042 | 0.0384 | 0.0373 |
| answered as `forwarded` | 0.0174 | 0.00347 | 0.00201 | 0.0011 | 0.00147 | 0 |
| answered as `failed` | 0 | 0 | 0 | 0 | 0 | 0 |
| `cache_hits_total` | 0.777 | 0.789 | 0.789 | 0.787 | 0.783 | 0.778 |
| `cache_fills_total` | 0.274 | 0.256 | 0.254 | 0.253 | 0.261 | 0.266 |
| `held_read_seconds_count` | 0.174 | 0.144 | 0.213 | 0.208 | 0.228 | 0.245 |
| `shed_reads_total` | 0 | 0 | 0 | 0 | 0 | 0 |
| `upqueries_total` | 8.47 | 8.97 | 8.61 | 8.32 | 8.69 | 9.23 |
| `peer_messages_total` | 0.14 | 0.114 | 0.0784 | 0.0742 | 0.0717 | 0.0705 |
| `peer_sent_bytes_total` | 138 | 82.2 | 51.6 | 44 | 41.5 | 40.4 |
| `voter_question_seconds_count` | 0.00107 | 0.00116 | 0 | 0 | 0 | 0 |

### What was waited for, in step 2

|  | a second, in all | mean on the median machine, ms | p99 there, at most | the worst machine's mean |
| --- | --- | --- | --- | --- |
| `apply_queue_seconds` | 9,060 | 0.283 | 4.1 | 2.31 |
| `freshness_seconds` | 296 | 80.2 | 262 | 115 |
| `held_read_seconds` | 98,680 | 5.61 | 32.8 | 19.5 |
| `leaseless_wait_seconds` | 26,247 | 19.5 | 131 | 85 |
| `peer_call_seconds{type="epoch.canvass"}` | 0.25 | 75.8 | 262 | 75.8 |
| `peer_call_seconds{type="epoch.extend"}` | 373 | 12.1 | 65.5 | 29.5 |
| `peer_call_seconds{type="epoch.fetch_frames"}` | 0.15 | 66 | 262 | 66 |
| `peer_call_seconds{type="epoch.plea"}` | 414 | 81.1 | 131 | 81.8 |
| `peer_call_seconds{type="epoch.read_clock"}` | 80.5 | 12 | 32.8 | 30.9 |
| `peer_call_seconds{type="epoch.settled"}` | 2,392 | 12.9 | 65.5 | 23.8 |
| `peer_call_seconds{type="gateway.load"}` | 85.8 | 22.9 | 131 | 50.9 |
| `peer_call_seconds{type="host.knock"}` | 0.0499 | 98.9 | 131 | 98.9 |
| `peer_call_seconds{type="replica.echo"}` | 0.75 | 69.8 | 524 | 69.8 |
| `peer_call_seconds{type="seed.survey"}` | 38.3 | 14.8 | 65.5 | 33.6 |
| `peer_call_seconds{type="shard.ping"}` | 31.1 | 40.7 | 131 | 111 |
| `peer_call_seconds{type="shard.read"}` | 36,180 | 18.5 | 65.5 | 34.3 |
| `peer_call_seconds{type="shard.submit"}` | 10,742 | 39 | 131 | 53.8 |
| `peer_call_seconds{type="view.read"}` | 2,415 | 24 | 131 | 46.6 |
| `peer_queue_seconds` | 9,836 | 0.291 | 4.1 | 2.04 |
| `raft_sync_seconds` | 5,353 | 1.42 | 8.19 | 4.89 |
| `request_queue_seconds` | 89,121 | 0.482 | 8.19 | 2.96 |
| `statement_seconds{kind="cached_read"}` | 43,179 | 18.8 | 65.5 | 35.5 |
| `statement_seconds{kind="write"}` | 10,526 | 121 | 262 | 170 |
| `view_delay_seconds` | 3,776 | 1.44 | 16.4 | 9.32 |
| `voter_question_seconds` | 791 | 23.7 | 65.5 | 35.6 |
| `write_leg_seconds{leg="sequencing"}` | 296 | 21.6 | 65.5 | 52 |
| `write_leg_seconds{leg="settling"}` | 296 | 58 | 131 | 63.1 |

### Why the last were last, in step 2

|  | read p99, ms | reads a second | µs for each | % of its time taken by other tenants | % idle or polling | workers waiting for a core | showing an epoch, ms | leases ended |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| the median |  | 22,122 | 79.3 | 10.3 | 44.5 | 0.263 | 1.44 | 0 |
| node31 |  | 4,343 | 327 | 45.2 | 21.6 | 1.14 | 9.32 | 0 |
| node1 |  | 15,720 | 111 | 24 | 32.2 | 0.677 | 5.08 | 0 |
| node23 |  | 3,808 | 271 | 57.3 | 20.5 | 0.0298 | 4.41 | 0 |
| node27 |  | 6,258 | 179 | 36.3 | 36.2 | 0.0391 | 4.29 | 0 |

## Forty servers, with faults

### Against the limit

|  | 560,000 offered | 560,000 offered | 560,000 offered | 560,000 offered | 560,000 offered | 560,000 offered | 560,000 offered | 560,000 offered |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| reads a second | 549,444 | 551,611 | 553,773 | 547,870 | 550,716 | 555,018 | 551,280 | 551,580 |
| **the limit:** every core at the floor's rate | 11,008,000 | 11,008,000 | 11,008,000 | 11,008,000 | 10,732,800 | 11,008,000 | 11,008,000 | 11,008,000 |
| µs of CPU for a read, less polling, on the median machine | 97.7 | 101 | 119 | 112 | 112 | 109 | 194 | 175 |
| a count on the median machine: p50, ms | 24.1 | 21 | 15.6 | 15.4 | 14.1 | 12.8 | 16.1 | 14.8 |
| the slowest query there: p50 | 26.1 | 22.5 | 16.9 | 16.1 | 15.4 | 13.6 | 17.9 | 16.9 |
| the slowest query there: p99 | 279 | 451 | 295 | 193 | 229 | 229 | 319 | 270 |
| the slowest query's p99 over all clients | 1,573 | 1,638 | 1,966 | 451 | 5,243 | 1,343 | 934 | 623 |
| **the limit:** a bare round trip's p99 | 98.2 | 77.3 | 69.5 | 46.7 | 60.5 | 57.5 | 59.3 | 61.1 |
| writes a second | 8,320 | 8,330 | 8,500 | 8,362 | 8,361 | 8,410 | 8,489 | 8,451 |
| a write on the median machine: p50, ms | 168 | 209 | 213 | 180 | 205 | 172 | 180 | 139 |
| a write there: p99 | 541 | 967 | 1,114 | 967 | 934 | 803 | 1,409 | 836 |
| a write's p99 over all clients | 1,737 | 1,835 | 2,228 | 999 | 5,505 | 1,638 | 1,507 | 983 |
| until it is visible: p99 | 754 | 1,147 | 950 | 967 | 934 | 803 | 11,272 | 819 |
| **the limit:** two syncs and four round trips | 74.1 | 64.8 | 62.5 | 47.9 | 55.5 | 50.7 | 58.2 | 59.7 |
| the busiest generator, % of its cores | 32.7 | 35.1 | 33.2 | 36.1 | 32.1 | 37 | 37.1 | 39.4 |

### Phases

|  | half the machines | 90% | the last | which was |
| --- | --- | --- | --- | --- |
| mirrors filled, s from the first traffic | 42.7 | never | never | node12 |
| the slowest query's p99 in step 1, ms | 279 | 967 | 2,556 | node64 |
| the slowest query's p99 in step 2, ms | 451 | 688 | 2,163 | node54 |
| the slowest query's p99 in step 3, ms | 295 | 590 | 2,556 | node54 |
| the slowest query's p99 in step 4, ms | 193 | 242 | 1,507 | node54 |
| the slowest query's p99 in step 5, ms | 229 | 3,015 | 6,685 | node54 |
| the slowest query's p99 in step 6, ms | 229 | 524 | 3,080 | node62 |
| the slowest query's p99 in step 7, ms | 319 | 426 | 1,245 | node68 |
| the slowest query's p99 in step 8, ms | 270 | 377 | 1,032 | node48 |

### For each read

|  | 560,000 offered | 560,000 offered | 560,000 offered | 560,000 offered | 560,000 offered | 560,000 offered | 560,000 offered | 560,000 offered |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| answered as `hit` | 0.688 | 0.704 | 0.686 | 0.676 | 0.673 | 0.671 | 0.69 | 0.676 |
| answered as `filled` | 0.249 | 0.254 | 0.277 | 0.288 | 0.291 | 0.294 | 0.273 | 0.276 |
| answered as `fetched` | 0.0353 | 0.0404 | 0.0365 | 0.036 | 0.0358 | 0.0355 | 0.036 | 0.043 |
| answered as `forwarded` | 0.0274 | 0.00125 | 0 | 0 | 0 | 0 | 0.00133 | 0.00507 |
| answered as `failed` | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| `cache_hits_total` | 0.778 | 0.781 | 0.783 | 0.782 | 0.781 | 0.782 | 0.78 | 0.78 |
| `cache_fills_total` | 0.305 | 0.297 | 0.317 | 0.328 | 0.331 | 0.333 | 0.312 | 0.327 |
| `held_read_seconds_count` | 0.185 | 0.146 | 0.132 | 0.149 | 0.15 | 0.114 | 0.109 | 0.109 |
| `shed_reads_total` | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| `upqueries_total` | 8.96 | 9.05 | 8.73 | 9.05 | 9.48 | 9.53 | 8.44 | 9.4 |
| `peer_messages_total` | 0.132 | 0.121 | 0.125 | 0.13 | 0.129 | 0.134 | 0.13 | 0.175 |
| `peer_sent_bytes_total` | 136 | 49.4 | 47.2 | 46.8 | 159 | 148 | 329 | 792 |
| `voter_question_seconds_count` | 0.00147 | 0.00134 | 0.00136 | 0.00154 | 0.00157 | 0 | 0.001 | 0.00119 |

## A thousand nodes

### Against the limit

|  | 130,000 offered | 260,000 offered | 260,000 offered |
| --- | --- | --- | --- |
| reads a second | 24,713 | 111,169 | 161,954 |
| **the limit:** every core at the floor's rate | 19,264,000 | 19,264,000 | 19,264,000 |
| µs of CPU for a read, less polling, on the median machine | 4,323 | 1,529 | 947 |
| a count on the median machine: p50, ms | 12,059 | 20,972 | 25,166 |
| the slowest query there: p50 | 20,972 | 21,496 | 25,690 |
| the slowest query there: p99 | 24,642 | 26,739 | 30,933 |
| the slowest query's p99 over all clients | 24,642 | 44,040 | 53,477 |
| **the limit:** a bare round trip's p99 | 249 | 157 | 104 |
| writes a second | 3,334 | 4,705 | 6,297 |
| a write on the median machine: p50, ms | 14,680 | 38,797 | 54,526 |
| a write there: p99 | 22,020 | 50,332 | 66,060 |
| a write's p99 over all clients | 23,069 | 51,380 | 71,303 |
| until it is visible: p99 | 10,486 | 29,360 | 25,690 |
| **the limit:** two syncs and four round trips | 73.8 | 54.5 | 45.8 |
| the busiest generator, % of its cores | 6.39 | 7.11 | 7.78 |

### Phases

|  | half the machines | 90% | the last | which was |
| --- | --- | --- | --- | --- |
| loading, s | 23.3 | 25 | 30.5 | node31 |
| mirrors filled, s from the first traffic | 26.2 | 59.5 | never | node31 |
| the slowest query's p99 in step 1, ms | 24,642 | 25,166 | 25,166 | node1 |
| the slowest query's p99 in step 2, ms | 26,739 | 47,186 | 52,429 | node8 |
| the slowest query's p99 in step 3, ms | 30,933 | 54,526 | 71,303 | node31 |

### What the servers' cores did, on the median machine

|  | 130,000 offered | 260,000 offered | 260,000 offered |
| --- | --- | --- | --- |
| computing | 2.33 | 2.74 | 2.97 |
| in the kernel, which includes sending | 2.47 | 2.35 | 2.24 |
| of those two, only polling | 0 | 0 | 0 |
| idle | 0.758 | 0.757 | 0.719 |
| waiting for the disk | 0.00448 | 0.00285 | 0.00568 |
| taken by other tenants | 1.2 | 1.09 | 0.865 |
| MB sent to peers each second | 21.8 | 12.2 | 15.8 |
| MB of memory | 11,457 | 14,186 | 14,901 |

### For each read

|  | 130,000 offered | 260,000 offered | 260,000 offered |
| --- | --- | --- | --- |
| answered as `hit` | 0.258 | 0.475 | 0.488 |
| answered as `filled` | 0.224 | 0.332 | 0.354 |
| answered as `fetched` | 0.187 | 0.131 | 0.0895 |
| answered as `forwarded` | 0.099 | 0.0544 | 0.0662 |
| answered as `failed` | 0.232 | 0.0076 | 0.00207 |
| `cache_hits_total` | 0.404 | 0.625 | 0.632 |
| `cache_fills_total` | 0.57 | 0.529 | 0.503 |
| `held_read_seconds_count` | 0.0468 | 0.0554 | 0.0709 |
| `shed_reads_total` | 0.375 | 0.0535 | 0.0185 |
| `upqueries_total` | 18.9 | 24.2 | 29.9 |
| `peer_messages_total` | 9.72 | 2.54 | 1.65 |
| `peer_sent_bytes_total` | 21,427 | 3,907 | 3,150 |
| `voter_question_seconds_count` | 0.052 | 0.0204 | 0.0156 |

### What was waited for, in step 3

|  | a second, in all | mean on the median machine, ms | p99 there, at most | the worst machine's mean |
| --- | --- | --- | --- | --- |
| `apply_queue_seconds` | 3,609 | 93.7 | 2,097 | 817 |
| `freshness_seconds` | 150 | 443 | 2,097 | 2,154 |
| `held_read_seconds` | 12,403 | 50.9 | 524 | 129 |
| `leaseless_wait_seconds` | 33,782 | 251 | 2,097 | 490 |
| `peer_call_seconds{type="epoch.ask"}` | 3,949 | 170 | 2,097 | 423 |
| `peer_call_seconds{type="epoch.canvass"}` | 1,668 | 110 | 524 | 149 |
| `peer_call_seconds{type="epoch.extend"}` | 6,960 | 32.5 | 524 | 73 |
| `peer_call_seconds{type="epoch.fetch_frames"}` | 475 | 229 | 2,097 | 473 |
| `peer_call_seconds{type="epoch.fetch_state"}` | 0.0667 | 26.6 | 32.8 | 26.6 |
| `peer_call_seconds{type="epoch.hello"}` | 13.9 | 451 | 1,049 | 2,544 |
| `peer_call_seconds{type="epoch.plea"}` | 11,063 | 85.1 | 262 | 110 |
| `peer_call_seconds{type="epoch.read_clock"}` | 2,093 | 13.9 | 131 | 58.4 |
| `peer_call_seconds{type="epoch.recall"}` | 0.0804 | 124 | 262 | 124 |
| `peer_call_seconds{type="epoch.settled"}` | 4,292 | 21.1 | 262 | 66.5 |
| `peer_call_seconds{type="epoch.testify"}` | 40.3 | 349 | 1,049 | 349 |
| `peer_call_seconds{type="epoch.time"}` | 47.9 | 30.7 | 262 | 617 |
| `peer_call_seconds{type="epoch.verified"}` | 23 | 295 | 2,097 | 777 |
| `peer_call_seconds{type="host.knock"}` | 44.7 | 21.2 | 131 | 253 |
| `peer_call_seconds{type="mirror.probe"}` | 17.2 | 132 | 524 | 202 |
| `peer_call_seconds{type="replica.echo"}` | 52.1 | 155 | 524 | 417 |
| `peer_call_seconds{type="replica.time_echo"}` | 1.19 | 678 | 2,097 | 1,412 |
| `peer_call_seconds{type="seed.share"}` | 87 | 279 | 2,097 | 482 |
| `peer_call_seconds{type="seed.survey"}` | 897 | 158 | 1,049 | 296 |
| `peer_call_seconds{type="shard.gather"}` | 25.4 | 232 | 524 | 304 |
| `peer_call_seconds{type="shard.ping"}` | 1,776 | 175 | 524 | 476 |
| `peer_call_seconds{type="shard.read"}` | 47,072 | 248 | 1,049 | 349 |
| `peer_call_seconds{type="shard.submit"}` | 42,553 | 528 | 4,194 | 709 |
| `peer_call_seconds{type="shard.submit.relayed"}` | 1,526 | 961 | 4,194 | 1,062 |
| `peer_call_seconds{type="view.read"}` | 19,891 | 202 | 524 | 328 |
| `peer_call_seconds{type="view.which_are_resident"}` | 2,330 | 205 | 1,049 | 391 |
| `peer_queue_seconds` | 27,699 | 42.6 | 262 | 133 |
| `raft_sync_seconds` | 1,723 | 2.63 | 16.4 | 13.8 |
| `request_queue_seconds` | 23,838 | 50.3 | 524 | 213 |
| `statement_seconds{kind="cached_read"}` | 51,410 | 447 | 4,194 | 1,349 |
| `statement_seconds{kind="write"}` | 12,820 | 3,095 | 8,389 | 3,450 |
| `view_delay_seconds` | 11,702 | 149 | 1,049 | 422 |
| `voter_question_seconds` | 2,731 | 95.3 | 524 | 147 |
| `write_leg_seconds{leg="sequencing"}` | 150 | 236 | 1,049 | 1,669 |
| `write_leg_seconds{leg="settling"}` | 150 | 220 | 524 | 571 |

### Why the last were last, in step 3

|  | read p99, ms | reads a second | µs for each | % of its time taken by other tenants | % idle or polling | workers waiting for a core | showing an epoch, ms | leases ended |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| the median | 30,933 | 4,314 | 947 | 12.4 | 10.3 | 23.1 | 149 | 0 |
| node31 | 71,303 | 391 | 10,810 | 49.2 | 6.09 | -24.2 | 413 | 0 |
| node7 | 66,060 | 1,274 | 3,832 | 54.4 | 6.97 | 11.2 | 422 | 0 |
| node22 | 57,672 | 1,467 | 3,214 | 37 | 7.54 | 44.2 | 350 | 0 |
| node32 | 55,575 | 1,491 | 2,894 | 37.3 | 8.27 | 33 | 301 | 0 |

## A thousand nodes once more

**The question, written before the run:** with the sequencer's applier put first, a lane for large frames, and [less churn](churn.md), what do the same thousand nodes take?

**They took 13,000 to 26,000 writes a second, against the aim of 60,000, and up to 199,000 reads. Writes were visible in 4 to 6 s.** No answer was wrong or stale in 13 million reads.
The build was `f1090a84`, with no profile, in one run on other machines. Those lost 3 to 6% of their time to other tenants, where the last lost 12 to 17%, **so the gain cannot be credited to the changes.**

The sequencer is no longer the limit: sequencing took 68 ms, and settling 182. Nodes were called down 77 times, where it was 985, but still set aside 2,526 times.

**What stands in the way is CPU, with 25 processes on seven cores.** The median machine was 10 to 14% idle, and a call to a shard took 253 ms. Writes waited for up to 44 s in the generators' queues.
Next, give each node a core, or cut what an idle node spends on each epoch.

### Against the limit

|  | 130,000 offered | 260,000 offered | 260,000 offered |
| --- | --- | --- | --- |
| reads a second | 83,118 | 199,462 | 185,520 |
| **the limit:** every core at the floor's rate | 19,264,000 | 19,264,000 | 19,264,000 |
| µs of CPU for a read, less polling, on the median machine | 1,618 | 782 | 969 |
| a count on the median machine: p50, ms | 3,473 | 28.2 | 51.2 |
| the slowest query there: p50 | 4,325 | 117 | 213 |
| the slowest query there: p99 | 14,418 | 4,129 | 2,228 |
| the slowest query's p99 over all clients | 15,466 | 23,069 | 40,894 |
| **the limit:** a bare round trip's p99 | 228 | 88.6 | 49 |
| writes a second | 18,438 | 12,866 | 26,034 |
| a write on the median machine: p50, ms | 5,898 | 16,253 | 35,652 |
| a write there: p99 | 12,845 | 25,690 | 44,040 |
| a write's p99 over all clients | 15,204 | 35,652 | 52,429 |
| until it is visible: p99 | 4,325 | 5,767 | 5,767 |
| **the limit:** two syncs and four round trips | 23.2 | 15.6 | 15.9 |
| the busiest generator, % of its cores | 5.27 | 7.74 | 7.31 |

### Phases

|  | half the machines | 90% | the last | which was |
| --- | --- | --- | --- | --- |
| loading, s | 22.3 | 23.1 | 25.1 | node20 |
| mirrors filled, s from the first traffic | 12.1 | 26.1 | 64.2 | node0 |
| the slowest query's p99 in step 1, ms | 14,418 | 18,350 | 24,642 | node36 |
| the slowest query's p99 in step 2, ms | 4,129 | 17,826 | 41,943 | node0 |
| the slowest query's p99 in step 3, ms | 2,228 | 11,534 | 44,040 | node0 |

### What the servers' cores did, on the median machine

|  | 130,000 offered | 260,000 offered | 260,000 offered |
| --- | --- | --- | --- |
| computing | 2.73 | 3.07 | 3.39 |
| in the kernel, which includes sending | 2.87 | 2.34 | 2.4 |
| of those two, only polling | 0 | 0 | 0 |
| idle | 0.848 | 0.984 | 0.733 |
| waiting for the disk | 0.0039 | 0.00435 | 0.00281 |
| taken by other tenants | 0.39 | 0.28 | 0.239 |
| MB sent to peers each second | 44.3 | 24.9 | 34.7 |
| MB of memory | 11,206 | 12,392 | 13,538 |

### What was waited for, in step 3

|  | a second, in all | mean on the median machine, ms | p99 there, at most | the worst machine's mean |
| --- | --- | --- | --- | --- |
| `apply_queue_seconds` | 4,662 | 40.8 | 524 | 965 |
| `freshness_seconds` | 298 | 249 | 524 | 292 |
| `held_read_seconds` | 11,350 | 30.9 | 262 | 69.6 |
| `leaseless_wait_seconds` | 12,352 | 63 | 524 | 294 |
| `peer_call_seconds{type="epoch.ask"}` | 1,449 | 16.3 | 65.5 | 74.3 |
| `peer_call_seconds{type="epoch.canvass"}` | 1,859 | 17 | 65.5 | 45.4 |
| `peer_call_seconds{type="epoch.extend"}` | 5,942 | 4.41 | 32.8 | 36 |
| `peer_call_seconds{type="epoch.fetch_frames"}` | 51.9 | 225 | 1,049 | 667 |
| `peer_call_seconds{type="epoch.hello"}` | 0.914 | 311 | 1,049 | 311 |
| `peer_call_seconds{type="epoch.plea"}` | 11,100 | 81.3 | 131 | 88.8 |
| `peer_call_seconds{type="epoch.read_clock"}` | 1,975 | 3.57 | 16.4 | 36.2 |
| `peer_call_seconds{type="epoch.settled"}` | 6,039 | 3.49 | 16.4 | 32.5 |
| `peer_call_seconds{type="epoch.time"}` | 40 | 4.15 | 16.4 | 135 |
| `peer_call_seconds{type="epoch.verified"}` | 6.09 | 23.2 | 131 | 118 |
| `peer_call_seconds{type="host.knock"}` | 2.82 | 39 | 65.5 | 194 |
| `peer_call_seconds{type="replica.echo"}` | 20.1 | 119 | 524 | 341 |
| `peer_call_seconds{type="replica.time_echo"}` | 0.039 | 418 | 524 | 418 |
| `peer_call_seconds{type="seed.share"}` | 1.39 | 405 | 1,049 | 405 |
| `peer_call_seconds{type="seed.survey"}` | 899 | 85.9 | 524 | 171 |
| `peer_call_seconds{type="shard.gather"}` | 0.134 | 166 | 262 | 166 |
| `peer_call_seconds{type="shard.ping"}` | 1,573 | 102 | 524 | 148 |
| `peer_call_seconds{type="shard.read"}` | 39,677 | 170 | 1,049 | 241 |
| `peer_call_seconds{type="shard.submit"}` | 52,431 | 253 | 2,097 | 336 |
| `peer_call_seconds{type="shard.submit.relayed"}` | 1,186 | 585 | 2,097 | 660 |
| `peer_call_seconds{type="view.read"}` | 14,358 | 129 | 524 | 169 |
| `peer_call_seconds{type="view.which_are_resident"}` | 2,253 | 131 | 524 | 242 |
| `peer_queue_seconds` | 31,548 | 23.8 | 131 | 56.8 |
| `raft_sync_seconds` | 2,560 | 1.84 | 16.4 | 9.23 |
| `request_queue_seconds` | 26,461 | 37.6 | 262 | 64.2 |
| `statement_seconds{kind="cached_read"}` | 56,593 | 279 | 2,097 | 570 |
| `statement_seconds{kind="write"}` | 29,128 | 1,388 | 8,389 | 1,851 |
| `view_delay_seconds` | 14,101 | 63.9 | 524 | 194 |
| `voter_question_seconds` | 3,811 | 11.8 | 65.5 | 42.5 |
| `write_leg_seconds{leg="sequencing"}` | 298 | 68 | 262 | 113 |
| `write_leg_seconds{leg="settling"}` | 298 | 182 | 262 | 192 |

### Why the last were last, in step 3

|  | read p99, ms | reads a second | µs for each | % of its time taken by other tenants | % idle or polling | workers waiting for a core | showing an epoch, ms | leases ended |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| the median | 2,228 | 4,814 | 969 | 3.41 | 10.5 | 79.5 | 63.9 | 0 |
| node0 | 44,040 | 3,623 | 1,280 | 18.1 | 7.39 | 63.9 | 122 | 0 |
| node33 | 24,117 | 2,514 | 1,601 | 36.7 | 5.77 | 68.4 | 194 | 0 |
| node22 | 17,302 | 5,691 | 822 | 13.1 | 6.85 | 37.4 | 111 | 0 |
| node27 | 17,302 | 4,605 | 1,079 | 4.65 | 6.35 | 34.5 | 128 | 0 |
