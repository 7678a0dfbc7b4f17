# Why the limit is reached long before saturation

The p99 limit is met up to about 55% of the rate at which the servers saturate. The guess was brief stalls: flushes,
and other threads taking the workers' cores. The aim was 80%, and **it was not reached**.

## What a worker is doing when it is late

One core of a busy machine was traced for 11 s at 70% use: every look at the sockets, every switch of threads, and
a sample each 0.1 ms.

| time between two looks | how many | share of all time | what ran |
| --- | --- | --- | --- |
| 1 to 2 ms | 2,284 | 29% | the worker itself, 84% of it, with no function above 3% |
| 2 to 4 ms | 572 | 13% | the same |
| over 4 ms | 17 | 0.8% | a third was the kernel clearing fresh huge pages |

Applying held the core for 0.7 ms at its p99, and the log for 0.2. So **the guess was wrong**: the tail is a queue.
Writes take a fixed share of the CPU and batches are smaller at lower rates, so 55% of saturation is already 70%
of the CPU. And a feed's p99 is about the 93rd percentile of its *misses*, which wait in several queues. Cheaper
fills are what will move it.

## Settings, changed every second in one running cluster

Whole runs differ by more than the settings do, so each setting got 14 to 18 seconds, in random order. These are
medians of each second's read p99 and longest write, in milliseconds, in two such runs on three one-core nodes of a
busy machine.

| the line's turn in a round | reads | longest write | reads | longest write |
| --- | --- | --- | --- | --- |
| 250 µs, or as long as the work in progress took (before) | 13.1 | 43 | 10.9 | 53 |
| before, and fills never wait for a slice | 15.0 | 45 | | |
| 60 µs, or as long | | | 11.6 | 47 |
| 100 µs or half, after work in progress has run on for 300 µs | 15.2 | 44 | 17.8 | 41 |
| **60 µs or a quarter** | | | 14.3 | **34** |
| the same, and fills never wait for a slice | 13.0 | 34 | 10.5 | 32 |

Reads cannot be told apart. But a write waits for a round at each of its many steps, and shorter rounds took a
fifth to a third off the longest. Both runs were over the limit. A third, just inside it, gave 3.1 ms against 4.2 for
reads, and 22 against 26 for writes. **The price is 3 to 7% of the rate at saturation** (54,100 against 55,700 reads a
second, and 35,800 against 38,600), probably because less is done in each batch. The shorter rounds were kept, since
a cluster is meant to run inside its limit.

## Do our own workers still earn their lines?

The same build was run on Tokio's threads, in turn with ours, at 32,000 requests a second on three one-core nodes of a
busy machine. Ours poll, and Tokio's cannot.

| two runs of 8 s | cores at work | read p99, ms | write p99, ms |
| --- | --- | --- | --- |
| our workers | 2.25, 2.95 | 7.4, 1,916 | 39, 1,843 |
| Tokio | 2.61, 2.73 | 75, 51 | 88, 85 |

Our second run was overloaded throughout, and we do not know whether the machine or the node was to blame. So this is
weak evidence, of about a sixth less CPU. The workers stay, also because only they can relieve a thread that is stuck.

**Overload seems to feed itself.** Whenever nodes were refusing fills, they counted 74 to 82% of reads as hits in place of
84 to 87%, which is partly the retries. Once a cluster that had served 45,000 reads a second saturated at 37,000.
This was not followed up.

## What gained nothing

- **Fat LTO with one codegen unit.** Saturation was 27,755 and 26,425 reads/s/core against 28,286 and 29,128, in turn on
  a quiet machine, and the build took 695 s against 372.
- **`SCHED_BATCH` for applying and the log**, so that they do not preempt a worker. On a quiet machine near the
  limit, the read p99 went from 7.8 ms to 7.0, and the longest write from 46 to 76. A lower priority, and other
  lengths of time slice, did no better.
- **io_uring for clients' sockets** was not tried again. [It saved half a microsecond](hit-cost.md) of about 35.

## Looking again, at episodes

We logged each 100 ms of a one-core node at 88% use, on a busy machine. The p99 was lost in two ways.

- **Spells of half a second in which everything cost 30% more**: hits, fills, Raft and applying alike. That is the machine, whose cores are
  shared. No scheduling hides it, so on such machines about three quarters of the mean capacity is the most that passes.
- **Single stalls of 3 to 5 ms**, about one in four seconds on each node. Those that we traced were the kernel clearing a fresh huge page as the
  heap grew. They seemed to reach only the p99.9, and [removing them](fresh-memory.md) did not raise the main number.

In the same run clients' sockets and hits took 28% of each core, writes about 24, fills 15, asking owners 9 and maintenance 6. We first
put writes at 30, by timing tasks: the replicas' driver wakes the log and the appliers, which take its core, and so were counted twice.

A line whose turn grows with its wait, so that rounds are short only while nobody is behind, was switched on and off every 300 ms at
saturation. It served 1.5% more, which is within the noise, and moved the wait from hits to forwarded reads. It was not kept.

## Batches, and what is left

At `ff84a342`, guided, on three one-core nodes with the standard data at 85,000 requests a second, the samples fell as below. The machine's other cores were compiling.

| what | share of the cores | µs a request |
| --- | --- | --- |
| polling | about 21% | |
| the kernel, for clients: sending 14, receiving 3, `epoll` 2 | 19% | 6.6 |
| the protocol and hits | 9% | 3.0 |
| direct fills, of which the store a third | 10% | 3.4 |
| other fills, maintenance and eviction | 9% | 3.2 |
| applying | 6% | 2.1 |
| the log | 2% | 0.8 |
| compaction: 9% in this sample, and over a longer one | 5% | 1.7 |
| Raft, peers, the workers' own loop, and the rest | 15% | 5.3 |

No instruction had over 0.5%, and 90% of our own samples lay on 455 pages of code. So we guessed that cold code was the cost, and that doing one thing for many requests
in a row would warm it. Each variant was switched on at random every 33 ms in one running cluster, which tells 1% apart even on a busy machine. The figure is the workers' time for each request, near saturation.

| variant | gain | |
| --- | --- | --- |
| all of a round's sends at its end, or all its receives at its start | none | `9f9e7f6e` |
| a turn of 300 µs for the line, not 60 | 3% | as found above, where it cost writes a fifth to a third of their longest wait |
| that, with the sends at its end | 6% | Not kept: it needs a second buffer for each socket that cannot take its reply at once, beside that cost to writes. |
| the long turn only while no other task waits | none | `791beedd`. One nearly always does, we suppose. |
| code on huge pages, on one node of three | none | |

**Compaction** rewrote 3.7 million keys every half minute on each node, to add 26 MB. A fifth of that went to building Ribbon filters, in stretches that cannot be paced.
Only the last level has those now. By that share it saves 1% of the CPU; it was not timed.

**Charts do not fit.** With the standard data they cover 85 of 190 files, so about 500 of a node's 900 cold scans a second go through RocksDB. All of them direct would save under 1% (reckoned).
