# What a write costs

Under the Quillhouse mix, writes are 1.5% of the requests and took about a quarter of the CPU.

Everything here ran on a virtual machine with two to three times as many runnable threads as cores.
One program's CPU time varied by up to 40% between runs, so trust the counts more than the times.
Unless it says otherwise, a figure is for three nodes of two cores together, with all five caches.

## 1. Batches of one

At 1,500 votes a second, 41% of the profile was in the kernel, and a vote took 1.2 ms. Each cost
seven packets, nearly two syncs and 23 context switches. Rounds of 2 ms
([storage-libraries.md](storage-libraries.md)) gathered only one write each, and the three nodes'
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

The "after" columns include step 3. Under the mix at 100,000 requests a second, the log and apply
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

## 2. What did not help

At 2,100 votes a second, two runs each, on a quieter machine:

| | cores | ack p50 | ack p99 |
| --- | --- | --- | --- |
| **as shipped** | 1.23, 1.28 | 9.6, 9.4 ms | 20, 18 ms |
| a beat of 5 ms (`--write-beat`) | 1.60, 1.47 | 8.2, 7.8 ms | 17, 17 ms |
| one apply thread in place of two | 1.25, 1.32 | 9.6, 9.6 ms | 71, 18 ms |
| an epoch spacing of 6 ms, so a longer wait for a burst | 1.39, 1.47 | 10.1, 10.7 ms | 20, 22 ms |

## 3. Loading

We guessed compaction. It was 19% of the load; apply was 65%, and its largest part was proving that
each new key was absent, by probing the filter of every level and every file of level 0. Now a run of
inserts under one shard key does one seek, which finds the gap that they all fall into. With it went
smaller changes, which were not measured apart: a batch is built from sorted edits in one pass, small
records are encoded on the stack, RocksDB's counters are off, and its writers do not spin.

| scale 0.01, 26.6M rows, one run each | before | after |
| --- | --- | --- |
| `COPY` | 129 s | 75 s |
| building the caches | 31 s | 24 s |
| CPU: apply | 504 s | 265 s |
| CPU: flushes and compactions | 171 s | 145 s |
| CPU: all | 770 s | 486 s |

A node now has an apply thread for each core, up to eight, where it had two. On three nodes of four
cores, at scale 0.001, `COPY` went from 392,000 rows a second to 812,000.

A flush takes a core for some tenths of a second, so its thread now has a lower priority than the
workers, though not as low as compaction's. That is reasoned: the machine's own noise hid any effect.

## After these three steps

`tributary bench writes` at scale 0.001, one run each:

| | 3 × 4 cores | 3 × 2 cores | PostgreSQL, 6 cores, one copy |
| --- | --- | --- | --- |
| lone insert, p50 | 3.8 ms | 1.8 ms | 0.3 ms |
| inserts/s | 63,600 | 57,600 | 32,600 |
| votes/s, Zipf | 39,700 | 28,900 | 3,100 |
| votes/s, uniform | 28,100 | 21,700 | 19,600 |
| uniform votes per CPU-second | 3,700 | 4,300 | 3,700 |
| `COPY`, rows/s | 812,000 | 537,000 | 1,005,000 |
| an idle node | 1.1% | 1.2% | 0% |

Our nodes had 1,536 connections and a raised priority, and PostgreSQL's backends 288 and no such
priority, so compare the two by CPU-seconds. Its Zipf figure is what locking a hot thread's counter
costs. On four cores the nodes were half idle, and limited by the number of connections.

What is left is flat. At low rates a vote costs each replica about 70 µs to apply, against 25 µs at
16,000 a second: the code and the memtable are cold at every beat. The largest single piece is searching
the memtable's skip list, for eight keys: the vote, its count, two for `front_page`, and four of
bookkeeping for each log entry. Compaction is now a quarter of loading, and grows with the data; scale
0.1 has not been loaded.

**The bar of 25 ms at p99 under the mix has not been shown.** Votes alone meet it (section 2). At
100,000 requests a second, with caches still warming, two runs had an ack p50 of 26 and 17 ms and a p99
of 185 and 80 ms. A third with `--local-commit` had 9.5 and 40 ms. So about half of the wait comes
after the write is durable. View maintenance was 18% of that profile, and is one task on each node.

## 4. A write buffer of our own

From here on: three nodes of **one** core, scale 0.003, 30,000 requests a second of which 6% are writes, and
no polling. Each figure is one run, on a machine where two runs of one program differed by 15%.

A third of apply was RocksDB, most of it searching the skip list, and most of those keys were soon
overwritten or deleted. The options, all reasoned:

- *Bookkeeping once per flush.* It saves four keys of eight, and each machine needs a hook for it.
- *Counters written behind by the shard.* Then lookups, snapshots, splits and backups all have to know.
- **Chosen: net everything out below the `Store` trait** (`store/src/rocks/`). Batches merge into a persistent
  B-tree, which reads lay over RocksDB. A batch says which keys are new, so an entry that passes through
  a place in a ranking leaves no tombstone; the simulator's store asserts that promise. A full buffer
  becomes one file, which RocksDB ingests, so a crash still leaves a prefix. Bulk writes keep to the memtable.

Two changes to the driver went with it. It wakes an applier once in a turn, not for each entry. And after a
beat the log waits up to 1 ms for the peers that took part in the last one, so that one sync serves them all.

| | before | after |
| --- | --- | --- |
| apply, cores for 1,800 writes/s | 0.42, 0.46 | 0.30, 0.34 |
| its context switches/s | 2,590 | 1,590 |
| syncs/s | 1,311 | 985 |
| the log's threads, cores | 0.17 | 0.16 |
| `bench writes`, scale 0.001: votes/s, Zipf | 12,800 | 17,200 |
| votes/s, uniform | 10,100 | 12,500 |
| `COPY`, rows/s | 349,000 | 273,000 |
| loading scale 0.003 | 24 to 30 s | 22 to 28 s |

The aim was to halve the cost of a write, and **that was missed**: apply fell by about a quarter. The buffer alone
gained 6% at first, because a cold B-tree misses the processor's cache nearly as often as a skip list. What is left
is flat: deriving 21% of apply, the buffer 12%, decoding 5%, patching cached buckets 5%. Loading is no faster.

What did not help:

- **Three shards in place of twelve** saved 5% of apply. So the cost is per write, not per entry as we had thought.
- **A stack of freed blocks for each thread, in front of `mimalloc`**, whose misses were 7% of all CPU. They moved
  to whoever touched the block next. It was never committed.
- **`O_DIRECT` with `O_DSYNC` for the log**, in a small C program: 79 µs of CPU a sync, against 72 to 92 µs for
  overwriting a recycled file, which `raft-engine` does once the log has passed 256 MiB. A fresh file costs 127 µs.

## 5. Long stretches

We thought that a low priority kept compaction out of the workers' way. A test program on one core, with a
250 Hz tick, showed that it does so only for a worker that *sleeps*:

| the background thread | a worker that yields loses the core for up to | one that sleeps |
| --- | --- | --- |
| nice 19 | 6.6 ms, and for 59% of the time | 0.09 ms |
| `SCHED_IDLE` | 6.4 ms, 24% | 0.09 ms |
| `SCHED_IDLE`, with a slice of 0.2 ms | 4.2 ms, 19% | 0.14 ms |

So background work now stops by itself, sleeping after each 0.25 ms (`rocks/pace.rs`). A compaction filter that
keeps everything is the hook into compactions. Flushes have no such hook, which is the other reason why we write
the buffer's file ourselves. Resting ends during bulk writes, or once level 0 has 18 files.

With polling workers, 4% of 11 s of compaction still came in stretches over 1 ms, the longest 6.7 ms. We took those
for building filters and deleting files, and cut files from 32 MiB to 8, but did not trace it again. The scrub's
turns are now 0.4 ms, and undo is released a shard at a time.

## 6. Reads that reach RocksDB

Iterators are now kept between scans, which the buffer allows: the disk changes only every few seconds.

Partitioned filters cured a small cache, but with level 0 also allowed eight files, RocksDB's share of the workers'
time rose by 30%. So whole filters are pinned, and only once they fill 80% of the cache do new files get
partitioned ones (`rocks/upkeep.rs`). With `--storage-cache 12MiB` at 15,000 requests a second, a feed's p99 went
from 622 ms to 6.6 ms. With an ample cache, RocksDB's share of the workers' time was about 5% before and after.

A load left a full memtable and up to ten files in level 0, which every read then had to ask. Both are now merged a
few seconds after the bulk writes end. That compaction gets only what the workers leave, and so lasted 29 s.

## 7. Deriving once, and whether the buffer still earns its lines

The aim was to cut the 1.2 of six cores that writes cost before the first is counted, and the 175 µs for each after that.
**It was missed: nothing here made a write cheaper.** This section says what was measured, so that it need not be again.

Where the apply threads' time goes, from one profile under the mix at 740 writes a second, on a busy machine:

| | share |
| --- | --- |
| deriving sources, with the rows that it reads | 20% |
| running the ops, mostly asking RocksDB whether a vote exists | 12% |
| the write buffer | 13% |
| patching cached buckets, and undo | 7% |
| the sequencer's own entries | 9% |
| going to sleep and waking | 11% |

The allocator is a tenth, spread over all of these.

**Deriving at the leader and shipping the changes was not built.** Followers would still write the buffer, the buckets, undo and
the change log. They would save the first two rows, on two replicas of three: a fifth of apply, or about 0.07 of six cores. For
that a log entry would carry a title four times where it now has two integers, and a leader would have to run entries before
they commit, and take them back if it is deposed. **One round for each pair of nodes** is what the beat already gives: about
20 packets a beat among three nodes, which is an append, its answer and a notice of commit each way, plus the sequencer's.

Then three variants, alone on a machine: three nodes of two cores, scale 0.003, 100,000 requests a second, which was about where
reads reached their latency limit. The cores are of all nodes together. Runs whose sample of CPU time was cut short are left out of
that column.

| | apply, cores | ack p50, ms | ack p99, ms | `bench writes`: votes/s/core | `COPY`, 1000 rows/s |
| --- | --- | --- | --- | --- | --- |
| **as shipped** | 0.32, 0.37 | 10.5, 12.1, 12.1 | 44, 56, 50 | 5,730, 4,610, 5,120 | 708, 614, 677 |
| RocksDB's memtable in place of our buffer | 0.48, 0.49 | 12.0, 12.1, 11.7 | 57, 46, 35 | 5,570, 4,230, 4,590 | 615, 541, 582 |
| a beat of 10 ms | 0.34, 0.42 | 14.8, 20.8 | 41, 79 | | |
| one apply thread for each node | 0.34, 0.39, 0.25 | 12.2, 16.9, 13.2 | 53, 71, 43 | | |

**The buffer stays.** Without it apply takes 40% more CPU, which is 2% of the servers. The gain in votes is within the spread between runs.
A longer beat and fewer threads gained nothing that these runs could show.

**The bar of 25 ms for an acknowledgement at p99 was not met at this load**, by any variant. We did not find out why. A write passes
through a worker's queue about a dozen times, behind hits, and waits for two syncs in turn; those are the first things to look at.
