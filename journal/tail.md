# What the slowest reads wait for

**The problem.** The warm-up peaks at over 310,000 reads a second, yet the rate that holds 5 ms is about 200,000, with a core or more only polling. [Earlier looks](stalls.md) had samples, but no way from a late read to its cause.

**The answer, on a virtual machine whose other cores were compiling: a late read waits for a node that is full, because its cores have become slower.** We found no stall of our own that reaches the p99.
So the peak is the best second, and the limit is set by the worst. Three small changes made a full node's p99 a tenth shorter. **The main number was not measured with them, and its aim of 2.2 times is missed.**

## The method

[A patch](tail-trace.patch) records every poll of a task, every look at the sockets and every wait of a read. The generator records each read that took over 1.5 ms, with its node and its wait for a connection.
Those were joined with the kernel's switches of threads and its samples. The patch also has switches that are read from a mapped file, so variants took turns every 0.12 to 0.25 s in one running cluster.

But for one, the runs had three nodes of two cores, ten cores for the generator, scale 0.01 with **the data in memory,** and a build with no profile. What the trace itself costs was not measured.

## Where the late reads are

At 165,000 requests a second for 111 s, 1.3 cores only polled, and a feed's p99 was 6.2 ms. 1.8% of reads took over 5 ms.

| late reads, by their episode | % of all reads |
| --- | --- |
| under 100 ms long, most often with one node full | 0.9 |
| longer, most often with all three full and the generator queueing | 0.7 |
| one or two of the generator's threads had stood still | 0.16 |
| fewer than a hundred reads together: a long task, a hold, a huge page | 0.03 |

**A worker's median request, which is a hit, took from 7.7 to 18.3 µs** (1st and 99th percentile of its quarter seconds). That is mostly the kernel's work, and is the same all the time.
Each core changed by itself, for seconds on end, with next to no stolen time. We take it for the other thread of the physical core, and for the memory's bandwidth. No bare loop was run beside it to prove that.

| quarter seconds, by the median request on their slowest node | under 11.1 µs | to 11.9 | to 12.7 | to 14.1 | more |
| --- | --- | --- | --- | --- | --- |
| the median one's late reads, % | 0.03 | 0.03 | 0.05 | 0.11 | **3.5** |
| share of all late reads, % | 9 | 5 | 7 | 12 | **68** |

Saturated, the same cluster answered 183,000 a second in its worst hundredth of spells of 0.12 s, 266,000 in the median one, and 340,000 in its best second. **That is the gap:** the worst is 54% of the best.

| suspect | what it did |
| --- | --- |
| Compaction | Nothing that shows. It took 15% of the cores for seconds, and 0.1 to 0.2% of reads were late meanwhile. |
| Saving the write buffer | 7% of a node for half a second, on all nodes at about the same time. Some long episodes have it. |
| Applying | 7% of the cores, in stretches of 0.45 ms, and 1.2 at p99. |
| Fresh huge pages | 3 to 12 ms, about once a second in the cluster. The other worker steps in, so few reads are late. |
| Held reads | 1.5% of reads for 0.7 ms, and 1 to 4.5% for 1.2 to 1.6 ms when saturated. That comes on top of the line. |
| The turnstile of misses | 1 to 3% of misses waited 1.7 ms, though fills took only a fifth of the time. |
| Connections, and who leads | Even. Which node was full changed with its cores' speed. |
| Other programs | The machine's own took a core for 4 to 10 ms twice a second, and for 20 to 40 ms once a second. The other worker steps in, unless the task that stands still is a peer's link or holds a mirror. |

*A wrong guess:* stalls of 20 to 40 ms came once a second on one worker, which is when the store does its chores. We read that code for a lock before the kernel's switches showed another program.

### One stall that was ours to shorten

A run of 195 s had its data on the disk, and compilers on its cores, so its latencies mean nothing. No worker waited for the disk in it. A hundred tasks took over 12 ms: 88 had lost their core, one had a huge page to clear, and **11 were asleep.**
The long ones of those came together: a mirror's feeder, and the requests of the other threads. We take it that a worker which loses its core while it reads a mirror keeps the feeder waiting for the lock, and that shuts out every other reader. The node stood still for up to 42 ms.

The feeder now gives up after 0.2 ms, and tries again later (`shard/src/client/mirror/lock.rs`). Meanwhile the mirror falls behind, which reads already allow for. **The gain was not measured.**
It should be largest where machines lose time to other tenants, as forty servers did. A feeder that loses its core while it *writes* still stops the readers, but it holds the lock far less of the time.

## A full node

A full node has all of its 256 connections in its lines, and the generator sends the rest elsewhere. So its mean wait is fixed, at 2.5 ms for 100,000 reads a second, and **it passes if its p99 is under twice its mean.**
That ratio hardly depends on the machine's speed, so it could be measured here. The rate is against the neighbouring turns. Each row has 90 to 120 turns, and is good to 0.6% and 0.03.

| saturated | rate, % | a feed's p99 over the mean | reads over 1.75 times the mean, % |
| --- | --- | --- | --- |
| as it was | 100.2 | 2.16 | 3.4 |
| a miss goes at once while fills take under a third of the time | 101.7 | 2.04 | 3.4 |
| a turn of 100 µs for the line, not 200 | 102.0 | 2.08 | 3.4 |
| a worker is helped at 1.5 times the other's lag, not 2 | 99.6 | 2.10 | 2.8 |
| at 1.125 times | 97.2 | 2.02 | 2.4 |
| the first two, and 1.125 | 99.8 | 1.84 | 1.9 |
| that, with applying under `SCHED_BATCH` | 101.2 | 1.85 | 1.9 |
| *another run:* as it was | 101.1 | 2.13 | 3.2 |
| **the first two, and 1.25, which was kept** | **100.5** | **1.89** | **2.1** |
| that, with turns of 50 µs | 99.0 | 1.93 | 2.4 |
| that, with a patience of 600 µs, not 200 | 100.1 | 1.91 | 2.3 |
| that, with workers free to change cores | 100.2 | 1.91 | 2.2 |

At 165,000 a second, a write's p50 and p99 inside its node went from 10.3 and 15.9 ms to 10.0 and 15.5. `SCHED_BATCH` took that p99 to 16.2, so it was left out. **The share of late reads at that rate could not be told apart,** since a few long episodes decide it.

`bench overload` at scale 0.001 ran once each, without the shorter turn. Hits' p99 in the median second was 7.1 ms before and 5.03 after, against a bar of 5. Neither refused anything, which misses another bar.
With `--by requests`, and all three changes, both met every bar: goodput was 101% before and 98% after.

`bench crash` at scale 0.002 ran once each too, with all three changes. Both met the same six bars of eight, and **the later did worse on the two that both missed.**
Resident keys' worst p99 was 7.5 times the usual before and 14.4 after, against a bar of 2. Their hits fell by 2.4 points and 3.7, against 1. One run on this machine cannot tell that from noise, so it should be repeated on a quiet one.

**Asking the voters after 1 ms, not 5, lost.** It cut a hold from 1.6 ms to 0.6, but each question wakes two nodes' threads. The rate fell by about 7%, and four times as many reads were late at 190,000 a second.

## Where the time goes

One saturated run, as shares of all samples. The limit is the kernel's part, which a bare server pays too.

| | % |
| --- | --- |
| the kernel, for clients' sockets | 40 |
| hits, the protocol and the workers' loop | 18 |
| long requests outside the kernel, mostly feeds' programs | 18 |
| applying, the log and other threads | 10 |
| Raft, peers, writes' sessions and mirrors | 10 |
| the maintainer, for a few circuits | 4 |

A hit makes one `recv` and one `send`, and a look finds nine requests. So there is no system call left to cut but by `io_uring`, which [was worth half a microsecond](hit-cost.md).

## Next

1. Run the trace on a machine that does nothing else. Its cores may vary less, and the causes may then come in another order.
2. Give the generator 14 cores. Ten were 85% busy at 260,000 a second here, so the default of eight may be what the peak measures.
3. Move connections from a slower worker for good. Helping evens the lines out, but costs up to 3% of the rate.
4. Let the saver take less while requests queue, as a compaction does.
