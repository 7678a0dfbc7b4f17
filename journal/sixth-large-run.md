# Forty servers with one level, and a thousand nodes again

## The questions, written before the runs

Only real machines have the round trips, the stolen time and the number of nodes that these depend on.

1. With [one level](one-level.md) and two commits in flight, what are a write's legs on forty servers? Does the promise stay, on a bad network?
2. With four machines held to a third of their CPU at half the peak, do their clients now [move](moving-clients.md) within 20 s?
3. What do the others' reads and hits do while a server loses its disk, and how soon is it warm again?
4. On the same machines, do 1,000 nodes take 60,000 writes and 200,000 reads a second from cold, now that the control plane has its own thread and epochs a schedule? If not, what gives out first?
5. What does a release build reach on forty servers, and for five minutes?

## The answers

**Forty servers peaked at 2.97M reads a second, on a bad network. The aim is 4M and the limit 11M. No rate met the 5 ms limit. A thousand nodes took 20,000 writes a second, against the aim of 60,000.**
No answer was wrong or stale in 393 million reads.

1. **A write takes 86 ms at p50,** at 0.8M, against the aim of 50. It took 102 on a much better network. Sequencing fell from 32 ms to 20, and the shard's leg rose from 15 to 26, as a bare round trip's p99 rose from 17 ms to 227.
   The promise stayed: the peak was 1.76M when it last met such a network.
2. **The slow servers are emptied, but their machines' clients still wait for 30 to 43 s.** The four worst served next to nothing. Their generators run on the same machines, which lost half of their time to other tenants, so no server could have helped them.
   *This set-up cannot judge the aim.* The generators need machines of their own.
3. **A server that lost its disk was ready after 47 s,** against the aim of 15, in the first run. What the others did meanwhile is not known, since 27 generators had failed to connect. That was before [strands](strands.md), and was not repeated.
4. **No.** [The first run](a-thousand-again.md) waited for nodes to show epochs, and spent much on asking each other for keys. With both mended, showing fell from 1,291 ms to 147, and those calls from 384,000 a second to 4,200.
   **Now the sequencer gives out:** three commits a second, of 263 ms each, with 254 ms of queueing, and still 12 leaders. Its voters share machines with 24 other processes. Nodes still flap between slow and not slow, 3,400 times.
5. **A read costs 40 µs at saturation,** where 4M needs about 36 on every machine. The kernel is nearly half of it. Five minutes were not tried, since no rate near the aim holds for twenty seconds.

Loading took 95 s for half the machines, and 123 in the first run, before [more was kept in flight](bulk-load.md). The limit is about 23.

## What went wrong

- **Moving clients ended connections that were still being set up,** and the generator took that as fatal. Seven of forty died so in the first run. Such connections are now spared.
- We deleted five machines' records of the first run before we saw that they had not been copied. One was the root's.
- We started the thousand nodes while some of the forty still ran, and they took up the old cluster's name. Stop all first.
- Of the forty generators for the thousand nodes, 12 and then 7 could not connect in time, so less was offered than planned.

## What to do next, by size

1. Put generators and voters on machines of their own. Without that, neither the slow machines' clients nor the sequencer can be judged.
2. Find what a commit of the sequencer waits for among a thousand nodes, and stop the flapping.
3. A quarter of reads still run a program or fetch a key.

## The method

As [before](fifth-large-run.md#the-method), on two sets of forty machines. **Each build ran once,** and each step inherits the last one's backlog.
The first was `b11627b0`, with no profile or link-time optimization. Its median machine lost up to 29% of its time to other tenants. 28 generators on 35 machines reported a peak of 1.93M.
The second was `88f6aec4`, a release build with a fresh profile, for 20, 20, 15, 20, 20, 20 and 20 s. In its fourth and fifth steps four nodes were stopped for 20 ms in every 30.

For a thousand nodes, each machine ran 3 stores and 22 cache nodes on seven cores, with one thread, 4 MiB for results, 128 MiB of storage cache and `--no-balancing`, at scale 0.002. The steps took 30, 30 and 20 s, and 23% of requests were writes.

## Forty servers: `88f6aec4`

### Against the limit

|  | 800,000 offered | 800,000 offered | 1,400,000 offered | 1,400,000 offered | 1,400,000 offered | 2,800,000 offered | 4,060,000 offered |
| --- | --- | --- | --- | --- | --- | --- | --- |
| reads a second | 765,608 | 768,551 | 1,268,998 | 1,250,231 | 1,272,201 | 2,226,633 | 2,971,496 |
| **the limit:** every core at the floor's rate | 11,008,000 | 11,008,000 | 11,008,000 | 11,008,000 | 11,008,000 | 11,008,000 | 11,008,000 |
| µs of CPU for a read, less polling, on the median machine | 92 | 71.4 | 59.8 | 56.7 | 59.7 | 45.5 | 39.9 |
| a count on the median machine: p50, ms | 1.18 | 0.592 | 1.09 | 1.73 | 1.6 | 819 | 1,802 |
| the slowest query there: p50 | 1.98 | 0.752 | 1.38 | 2.05 | 2.37 | 819 | 1,802 |
| the slowest query there: p99 | 86 | 26.1 | 57.3 | 62.5 | 57.3 | 2,753 | 6,160 |
| the slowest query's p99 over all clients | 6,160 | 11,272 | 14,942 | 23,593 | 36,700 | 40,894 | 36,700 |
| **the limit:** a bare round trip's p99 | 198 | 227 | 241 | 232 | 235 | 258 | 193 |
| writes a second | 11,576 | 11,729 | 19,340 | 19,032 | 19,345 | 33,761 | 45,148 |
| a write on the median machine: p50, ms | 139 | 86 | 125 | 121 | 121 | 1,016 | 1,966 |
| a write there: p99 | 590 | 393 | 885 | 459 | 442 | 2,884 | 6,291 |
| a write's p99 over all clients | 6,291 | 11,534 | 14,942 | 23,593 | 36,700 | 40,894 | 36,700 |
| until it is visible: p99 | 672 | 451 | 819 | 721 | 573 | 606 | 500 |
| **the limit:** two syncs and four round trips | 31.3 | 25.3 | 28.3 | 43.9 | 40.3 | 54.9 | 32.5 |
| the busiest generator, % of its cores | 33.3 | 35.1 | 48.6 | 49.5 | 48.2 | 69.1 | 78.6 |

### Phases

|  | half the machines | 90% | the last | which was |
| --- | --- | --- | --- | --- |
| loading, s | 94.5 | 103 | 116 | node30 |
| mirrors filled, s from the first traffic | 0 | 0 | 0 | node0 |
| the slowest query's p99 in step 1, ms | 86 | 2,064 | 8,651 | node30 |
| the slowest query's p99 in step 2, ms | 26.1 | 2,818 | 14,418 | node30 |
| the slowest query's p99 in step 3, ms | 57.3 | 5,112 | 19,399 | node36 |
| the slowest query's p99 in step 4, ms | 62.5 | 11,534 | 30,933 | node36 |
| the slowest query's p99 in step 5, ms | 57.3 | 21,496 | 42,992 | node36 |
| the slowest query's p99 in step 6, ms | 2,753 | 30,933 | 46,137 | node36 |
| the slowest query's p99 in step 7, ms | 6,160 | 33,554 | 49,283 | node30 |

### What the servers' cores did, on the median machine

|  | 800,000 offered | 800,000 offered | 1,400,000 offered | 1,400,000 offered | 1,400,000 offered | 2,800,000 offered | 4,060,000 offered |
| --- | --- | --- | --- | --- | --- | --- | --- |
| computing | 1.46 | 1.51 | 1.65 | 1.65 | 1.66 | 1.87 | 1.96 |
| in the kernel, which includes sending | 1.76 | 1.88 | 1.77 | 1.72 | 1.73 | 1.73 | 1.77 |
| of those two, only polling | 1.11 | 1.13 | 0.709 | 0.573 | 0.566 | 0.067 | 0.00425 |
| idle | 0.232 | 0.242 | 0.217 | 0.26 | 0.256 | 0.121 | 0.079 |
| waiting for the disk | 0.00899 | 0.0075 | 0.00533 | 0.0055 | 0.00501 | 0.002 | 0 |
| taken by other tenants | 0.48 | 0.324 | 0.244 | 0.336 | 0.285 | 0.189 | 0.136 |
| MB sent to peers each second | 3.51 | 1.57 | 1.82 | 1.44 | 1.34 | 1.94 | 2.98 |
| MB of memory | 3,165 | 3,201 | 3,257 | 3,325 | 3,378 | 3,506 | 3,649 |

### For each read

|  | 800,000 offered | 800,000 offered | 1,400,000 offered | 1,400,000 offered | 1,400,000 offered | 2,800,000 offered | 4,060,000 offered |
| --- | --- | --- | --- | --- | --- | --- | --- |
| answered as `hit` | 0.72 | 0.752 | 0.743 | 0.75 | 0.747 | 0.746 | 0.745 |
| answered as `filled` | 0.183 | 0.192 | 0.208 | 0.205 | 0.213 | 0.217 | 0.222 |
| answered as `fetched` | 0.0692 | 0.0554 | 0.0486 | 0.0434 | 0.0394 | 0.0357 | 0.0323 |
| answered as `forwarded` | 0.0281 | 0 | 0 | 0 | 0 | 0 | 0 |
| answered as `failed` | 0 | 0 | 0 | 0 | 0.00103 | 0 | 0 |
| `cache_hits_total` | 0.779 | 0.792 | 0.791 | 0.786 | 0.78 | 0.778 | 0.772 |
| `cache_fills_total` | 0.269 | 0.25 | 0.262 | 0.251 | 0.254 | 0.257 | 0.256 |
| `held_read_seconds_count` | 0.178 | 0.111 | 0.165 | 0.153 | 0.163 | 0.123 | 0.065 |
| `shed_reads_total` | 0 | 0 | 0 | 0.00121 | 0.00129 | 0 | 0 |
| `upqueries_total` | 8.95 | 8.52 | 9.39 | 8.46 | 8.43 | 8.42 | 8.21 |
| `peer_messages_total` | 0.169 | 0.128 | 0.0969 | 0.0908 | 0.0844 | 0.0549 | 0.0465 |
| `peer_sent_bytes_total` | 268 | 164 | 110 | 102 | 98.8 | 80.6 | 80.4 |
| `voter_question_seconds_count` | 0.00128 | 0 | 0 | 0 | 0 | 0 | 0 |

### What was waited for, in step 2

|  | a second, in all | mean on the median machine, ms | p99 there, at most | the worst machine's mean |
| --- | --- | --- | --- | --- |
| `apply_queue_seconds` | 10,182 | 0.257 | 4.1 | 44.6 |
| `freshness_seconds` | 420 | 65.2 | 131 | 539 |
| `held_read_seconds` | 86,138 | 3.5 | 32.8 | 148 |
| `leaseless_wait_seconds` | 16,075 | 97.6 | 524 | 442 |
| `peer_call_seconds{type="epoch.ask"}` | 0.2 | 11.2 | 16.4 | 718 |
| `peer_call_seconds{type="epoch.canvass"}` | 14.3 | 186 | 524 | 293 |
| `peer_call_seconds{type="epoch.extend"}` | 551 | 11.9 | 131 | 413 |
| `peer_call_seconds{type="epoch.fetch_frames"}` | 8.46 | 80.7 | 262 | 231 |
| `peer_call_seconds{type="epoch.hello"}` | 0.45 | 501 | 524 | 501 |
| `peer_call_seconds{type="epoch.plea"}` | 356 | 81.2 | 131 | 123 |
| `peer_call_seconds{type="epoch.promise"}` | 800 | 12 | 262 | 12 |
| `peer_call_seconds{type="epoch.read_clock"}` | 87.4 | 7.97 | 32.8 | 467 |
| `peer_call_seconds{type="epoch.roll"}` | 422 | 12.4 | 262 | 12.4 |
| `peer_call_seconds{type="epoch.settled"}` | 1,870 | 5.89 | 32.8 | 257 |
| `peer_call_seconds{type="epoch.time"}` | 0.801 | 190 | 524 | 1,349 |
| `peer_call_seconds{type="epoch.try_links"}` | 4.55 | 493 | 2,097 | 493 |
| `peer_call_seconds{type="epoch.verified"}` | 38.2 | 72.9 | 524 | 149 |
| `peer_call_seconds{type="gateway.load"}` | 86.5 | 31.6 | 262 | 182 |
| `peer_call_seconds{type="host.knock"}` | 0.15 | 19.4 | 32.8 | 167 |
| `peer_call_seconds{type="replica.echo"}` | 7.25 | 20.6 | 524 | 137 |
| `peer_call_seconds{type="replica.snapshot.v1"}` | 59.5 | 16.3 | 65.5 | 66 |
| `peer_call_seconds{type="seed.survey"}` | 38 | 6.61 | 32.8 | 165 |
| `peer_call_seconds{type="shard.gather"}` | 0.05 | 27.6 | 32.8 | 27.6 |
| `peer_call_seconds{type="shard.ping"}` | 5.2 | 41.1 | 131 | 178 |
| `peer_call_seconds{type="shard.read"}` | 43,457 | 9.36 | 131 | 154 |
| `peer_call_seconds{type="shard.submit"}` | 11,801 | 25.8 | 262 | 153 |
| `peer_call_seconds{type="shard.submit.relayed"}` | 13 | 313 | 524 | 374 |
| `peer_call_seconds{type="view.read"}` | 549 | 20.2 | 131 | 39.5 |
| `peer_call_seconds{type="view.which_are_resident"}` | 183 | 27.4 | 131 | 27.4 |
| `peer_queue_seconds` | 11,881 | 0.206 | 4.1 | 2.2 |
| `raft_sync_seconds` | 5,674 | 1.15 | 8.19 | 5.49 |
| `request_queue_seconds` | 99,377 | 0.216 | 4.1 | 12.8 |
| `statement_seconds{kind="cached_read"}` | 46,576 | 7.73 | 65.5 | 147 |
| `statement_seconds{kind="write"}` | 12,004 | 97.7 | 524 | 214 |
| `view_delay_seconds` | 3,584 | 1.5 | 16.4 | 17.7 |
| `voter_question_seconds` | 615 | 18.4 | 65.5 | 227 |
| `write_leg_seconds{leg="agreeing"}` | 31.8 | 22.8 | 65.5 | 22.8 |
| `write_leg_seconds{leg="closing"}` | 100 | 9.33 | 16.4 | 9.33 |
| `write_leg_seconds{leg="committing"}` | 101 | 6.88 | 32.8 | 6.88 |
| `write_leg_seconds{leg="queueing"}` | 99.5 | 0.318 | 8.19 | 0.318 |
| `write_leg_seconds{leg="sequencing"}` | 420 | 19.9 | 65.5 | 327 |
| `write_leg_seconds{leg="settling"}` | 420 | 45.2 | 131 | 212 |
| `write_leg_seconds{leg="showing"}` | 100 | 24.8 | 131 | 24.8 |

### Why the last were last, in step 5

|  | read p99, ms | reads a second | µs for each | % of its time taken by other tenants | % idle or polling | workers waiting for a core | showing an epoch, ms | leases ended |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| the median | 57.3 | 45,591 | 59.7 | 7.12 | 26.9 | 0.476 | 2.11 | 0 |
| node36 | 42,992 | 0 |  | 50.8 | 43.8 | 0.0976 | 2.27 | 0 |
| node30 | 39,846 | 0 |  | 54.7 | 27.1 | 0.504 | 2.64 | 0 |
| node38 | 35,652 | 0 |  | 57.5 | 23.5 | 0.529 | 5.81 | 0 |
| node24 | 32,506 | 2.79 | 176,457 | 48 | 29.1 | 0.435 | 2.63 | 0 |

## A thousand nodes: `88f6aec4`

### Against the limit

|  | 214,500 offered | 214,500 offered | 214,500 offered |
| --- | --- | --- | --- |
| reads a second | 153,456 | 160,996 | 172,824 |
| **the limit:** every core at the floor's rate |  |  |  |
| µs of CPU for a read, less polling, on the median machine | 830 | 767 | 679 |
| a count on the median machine: p50, ms | 156 | 11.8 | 90.1 |
| the slowest query there: p50 | 270 | 38.9 | 152 |
| the slowest query there: p99 | 6,291 | 754 | 2,556 |
| the slowest query's p99 over all clients | 17,826 | 26,739 | 28,836 |
| **the limit:** a bare round trip's p99 | 110 | 84.3 | 85.6 |
| writes a second | 15,944 | 22,806 | 20,021 |
| a write on the median machine: p50, ms | 14,418 | 28,836 | 44,040 |
| a write there: p99 | 19,923 | 34,603 | 47,186 |
| a write's p99 over all clients | 23,069 | 40,894 | 58,720 |
| until it is visible: p99 | 4,850 | 3,342 | 4,325 |
| **the limit:** two syncs and four round trips | 37.7 | 27.3 | 24 |
| the busiest generator, % of its cores | 33.7 | 35.7 | 38 |

### Phases

|  | half the machines | 90% | the last | which was |
| --- | --- | --- | --- | --- |
| loading, s | 17.1 | 18.1 | 19.9 | node30 |
| mirrors filled, s from the first traffic | 9.63 | 21.1 | 34 | node1 |
| the slowest query's p99 in step 1, ms | 6,291 | 13,107 | 23,593 | node1 |
| the slowest query's p99 in step 2, ms | 754 | 10,748 | 29,360 | node1 |
| the slowest query's p99 in step 3, ms | 2,556 | 5,767 | 30,933 | node1 |

### What the servers' cores did, on the median machine

|  | 214,500 offered | 214,500 offered | 214,500 offered |
| --- | --- | --- | --- |
| computing | 2.3 | 2.47 | 2.29 |
| in the kernel, which includes sending | 2.34 | 1.9 | 1.86 |
| of those two, only polling | 0 | 0 | 0 |
| idle | 1.16 | 1.44 | 1.73 |
| waiting for the disk | 0.00916 | 0.0167 | 0.0154 |
| taken by other tenants | 0.82 | 0.649 | 0.524 |
| MB sent to peers each second | 42.7 | 37.2 | 32.7 |
| MB of memory | 9,450 | 10,551 | 10,782 |

### For each read

|  | 214,500 offered | 214,500 offered | 214,500 offered |
| --- | --- | --- | --- |
| answered as `hit` | 0.469 | 0.469 | 0.48 |
| answered as `filled` | 0.319 | 0.382 | 0.365 |
| answered as `fetched` | 0.135 | 0.0971 | 0.0864 |
| answered as `forwarded` | 0.074 | 0.0516 | 0.0684 |
| answered as `failed` | 0.00345 | 0 | 0 |
| `cache_hits_total` | 0.644 | 0.62 | 0.609 |
| `cache_fills_total` | 0.56 | 0.504 | 0.474 |
| `held_read_seconds_count` | 0.137 | 0.033 | 0.0151 |
| `shed_reads_total` | 0.0263 | 0.00179 | 0.00209 |
| `upqueries_total` | 22.7 | 30.3 | 27.8 |
| `peer_messages_total` | 2.25 | 1.99 | 1.75 |
| `peer_sent_bytes_total` | 10,226 | 9,972 | 9,392 |
| `voter_question_seconds_count` | 0.044 | 0.0402 | 0.0434 |

### What was waited for, in step 3

|  | a second, in all | mean on the median machine, ms | p99 there, at most | the worst machine's mean |
| --- | --- | --- | --- | --- |
| `apply_queue_seconds` | 8,669 | 7.93 | 131 | 1,479 |
| `freshness_seconds` | 80.5 | 1,178 | 4,194 | 1,910 |
| `held_read_seconds` | 2,598 | 40.4 | 262 | 106 |
| `leaseless_wait_seconds` | 101,956 | 138 | 2,097 | 367 |
| `peer_call_seconds{type="epoch.ask"}` | 188 | 674 | 2,097 | 1,501 |
| `peer_call_seconds{type="epoch.canvass"}` | 5,747 | 73.7 | 524 | 205 |
| `peer_call_seconds{type="epoch.extend"}` | 5,497 | 45 | 1,049 | 138 |
| `peer_call_seconds{type="epoch.fetch_frames"}` | 477 | 541 | 2,097 | 863 |
| `peer_call_seconds{type="epoch.plea"}` | 10,053 | 87.1 | 262 | 105 |
| `peer_call_seconds{type="epoch.promise"}` | 388 | 41.4 | 262 | 116 |
| `peer_call_seconds{type="epoch.read_clock"}` | 1,856 | 63 | 524 | 106 |
| `peer_call_seconds{type="epoch.roll"}` | 44.2 | 54.7 | 524 | 153 |
| `peer_call_seconds{type="epoch.settled"}` | 11,352 | 37.2 | 524 | 86.1 |
| `peer_call_seconds{type="epoch.testify"}` | 0.438 | 21.8 | 65.5 | 43.5 |
| `peer_call_seconds{type="epoch.time"}` | 677 | 208 | 2,097 | 255 |
| `peer_call_seconds{type="epoch.verified"}` | 0.548 | 64.2 | 131 | 64.2 |
| `peer_call_seconds{type="host.knock"}` | 4.51 | 62.6 | 131 | 205 |
| `peer_call_seconds{type="mirror.probe"}` | 647 | 11.9 | 131 | 39.4 |
| `peer_call_seconds{type="replica.echo"}` | 24.4 | 62.9 | 262 | 458 |
| `peer_call_seconds{type="seed.share"}` | 15.8 | 8 | 65.5 | 50.6 |
| `peer_call_seconds{type="seed.survey"}` | 934 | 44.4 | 524 | 145 |
| `peer_call_seconds{type="shard.ping"}` | 1,968 | 65.9 | 262 | 151 |
| `peer_call_seconds{type="shard.read"}` | 21,850 | 83 | 1,049 | 164 |
| `peer_call_seconds{type="shard.submit"}` | 38,182 | 98.3 | 524 | 230 |
| `peer_call_seconds{type="shard.submit.relayed"}` | 470 | 251 | 1,049 | 331 |
| `peer_call_seconds{type="view.read"}` | 12,830 | 63.9 | 524 | 136 |
| `peer_call_seconds{type="view.which_are_resident"}` | 46.8 | 32.4 | 262 | 186 |
| `peer_queue_seconds` | 24,884 | 6.6 | 65.5 | 48.9 |
| `raft_sync_seconds` | 5,573 | 1.33 | 8.19 | 8.67 |
| `request_queue_seconds` | 26,401 | 10.7 | 131 | 49.1 |
| `statement_seconds{kind="cached_read"}` | 37,463 | 72.7 | 524 | 358 |
| `statement_seconds{kind="write"}` | 20,693 | 1,561 | 4,194 | 2,165 |
| `view_delay_seconds` | 2,593 | 86.6 | 524 | 400 |
| `voter_question_seconds` | 7,439 | 58.4 | 524 | 120 |
| `write_leg_seconds{leg="agreeing"}` | 2.44 | 109 | 524 | 216 |
| `write_leg_seconds{leg="closing"}` | 36.9 | 21.7 | 131 | 23.9 |
| `write_leg_seconds{leg="committing"}` | 3.31 | 263 | 1,049 | 285 |
| `write_leg_seconds{leg="queueing"}` | 3.17 | 254 | 1,049 | 331 |
| `write_leg_seconds{leg="sequencing"}` | 80.5 | 918 | 4,194 | 1,741 |
| `write_leg_seconds{leg="settling"}` | 80.5 | 250 | 4,194 | 347 |
| `write_leg_seconds{leg="showing"}` | 3.07 | 147 | 1,049 | 226 |

### Why the last were last, in step 3

|  | read p99, ms | reads a second | µs for each | % of its time taken by other tenants | % idle or polling | workers waiting for a core | showing an epoch, ms | leases ended |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| the median | 2,556 | 5,279 | 679 | 7.49 | 25 | -0.706 | 86.6 | 0 |
| node1 | 30,933 | 8,400 | 540 | 9.32 | 7.76 | -51.8 | 215 | 0 |
| node25 | 28,836 | 1,658 | 2,212 | 39.2 | 5.98 | -12.9 | 400 | 0 |
| node24 | 13,894 | 3,519 | 1,015 | 41.8 | 7.06 | -7.99 | 300 | 0 |
| node18 | 5,767 | 4,670 | 971 | 8.03 | 7.85 | 65.1 | 278 | 0 |
