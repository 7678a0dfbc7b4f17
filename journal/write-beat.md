# Gathering writes on a beat

While writes overlapped, all nodes replicated them together every 7 ms. [The tick](tick.md) has since replaced this.
The machine had two to three times as many runnable threads as cores, and one program's CPU time varied by up to 40% between
runs, so trust the counts more than the times. A figure is for three nodes of two cores together, with all five of
[the benchmark's](../crates/bench/README.md) caches, unless it says otherwise.

## Batches of one

At 1,500 votes a second, 41% of the profile was in the kernel, and a vote took 1.2 ms. Each cost
seven packets, nearly two syncs and 23 context switches. Rounds of 2 ms
([the first design](storage-libraries.md#rounds)) gathered only one write each, and the three nodes'
rounds were out of step, so each node synced once for every leader's.

**The beat.** Writes now wait for a round every 7 ms, and nodes fall into step: one that is sent
entries in the second half of its wait starts its own round at once. The sequencer sees reports
arrive in bursts, and waits a millisecond after the first for the rest. Its followers learn of a
commit with the next entry. An index takes its changes every 200 ms instead of 80.

| 1,500 votes/s, alternating | before | after | before | after |
| --- | --- | --- | --- | --- |
| syncs/s | 2,750 | 1,110 | 3,270 | 1,100 |
| packets/s | 10,500 | 5,450 | 11,400 | 5,370 |
| context switches/s | 34,000 | 19,000 | 39,000 | 19,000 |
| cores | 1.81 | 1.31 | 1.86 | 1.25 |
| ack p50 | 8.5 ms | 11.8 ms | 8.9 ms | 12.6 ms |

The "after" columns include the [cheaper inserts](bulk-load.md). Under the mix at 100,000 requests a second, the log and apply
threads went from 0.81 cores to 0.52. At saturation the beat gains nothing: batches are large anyway.

Options that were reasoned away:

- *Rounds on the wall clock.* Simpler, but only as good as the clocks, and each node's timers tick
  at their own phase.
- *The sequencer's entry in the same round as the shards'.* It saves a sync per beat, and adds a whole
  beat to every write.
- *Pacing by rate.* One client in a loop writes 300 times a second, which is more than a node's share
  of a light mix, and would wait 7 ms each time. So the beat applies only while writes *overlap*. A
  lone write's p50 was 1.8 to 3.9 ms. The price is that a handful of clients in a loop do wait.

Prepares, outcomes and backfills hold others up, and 32 KiB is a batch already. Those skip the beat.
([Later](apps.md#transactions-broke-the-beat), prepares and outcomes joined it, unless their rows are fought over.)

## What did not help

At 2,100 votes a second, two runs each, on a quieter machine:

| | cores | ack p50 | ack p99 |
| --- | --- | --- | --- |
| **as shipped** | 1.23, 1.28 | 9.6, 9.4 ms | 20, 18 ms |
| a beat of 5 ms (`--write-beat`) | 1.60, 1.47 | 8.2, 7.8 ms | 17, 17 ms |
| one apply thread in place of two | 1.25, 1.32 | 9.6, 9.6 ms | 71, 18 ms |
| an epoch spacing of 6 ms, so a longer wait for a burst | 1.39, 1.47 | 10.1, 10.7 ms | 20, 22 ms |

A beat of 10 ms was [tried later](write-buffer.md#does-it-still-earn-its-lines), and gained nothing either.

## A longer beat

Much of the cost is for each beat, however few writes it has. With 800 writes and 9,000 reads a second, three one-core nodes took 1.62 cores at a beat of 7 ms,
and 1.29 at 14. So we hoped to buy CPU with the room left under the 25 ms bar.

Whole runs differ by more than that, so settings took turns of 3 s in one running cluster. These are medians of six to nine turns, in cores at
work and milliseconds of acknowledgement. The first two runs had three one-core nodes and 900 writes a second on a busy machine. The third had
two-core nodes and 1,650 on a quiet one, at a rate of reads that was over their limit.

| | cores | p50 | p99 | cores | p50 | p99 | cores | p50 | p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **7 ms** | 2.10 | 11.6 | 24.9 | 2.07 | 11.0 | 26.5 | 5.11 | 13.6 | 31.6 |
| 9 ms | 2.04 | 13.0 | 24.7 | 2.02 | 13.1 | 30.5 | 5.19 | 15.6 | 33.2 |
| 11 ms (in the first run, with 2 ms for reports) | 2.00 | 14.9 | 27.3 | | | | 5.24 | 17.6 | 32.3 |
| 7 ms, and the sequencer waits 3 ms for reports, not 1 | 2.12 | 13.3 | 26.0 | | | | | | |
| 9 ms, and it waits 0.1 | | | | 2.21 | 12.4 | 34.4 | 5.36 | 17.5 | 42.2 |
| 9 ms, and apply sleeps between groups after 250 µs | | | | 2.01 | 12.8 | 35.6 | 5.28 | 16.4 | 35.0 |

The first run made 9 ms look free, and the others did not bear it out, so **the beat stays at 7**. Having apply give way to the worker
made reads' p99 no better either: 18.2 ms against 15.5, and 10.7 against 9.5.

The beat does double while a node is refusing reads, when there is no latency left to protect. Taking turns at saturation, on disk, that gave
46,800 reads a second against 47,100 in one run, and 55,400 against 52,600 in one with twice as many turns. So it gains a few percent at most.
