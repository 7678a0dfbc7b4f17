# A write buffer of our own

Small writes are netted out in memory, and reach RocksDB as one file every few seconds.
The figures are for three nodes of one core, at scale 0.003 and 30,000 requests a second of which 6% are writes, without polling,
unless they say otherwise. Each is one run, on a machine where two runs of one program differed by 15%.

## The options

A third of apply was RocksDB, most of it searching the skip list, and most of those keys were soon
overwritten or deleted. The options, all reasoned:

- *Bookkeeping once per flush.* It saves four keys of eight, and each machine needs a hook for it.
- *Counters written behind by the shard.* Then lookups, snapshots, splits and backups all have to know.
- **Chosen: net everything out below the `Store` trait** (`store/src/rocks/`). Batches merge into a persistent
  B-tree, which reads lay over RocksDB. A batch says which keys are new, so an entry that passes through
  a place in a ranking leaves no tombstone; the simulator's store asserts that promise. A full buffer
  becomes one file, which RocksDB ingests, so a crash still leaves a prefix. Bulk writes keep to the memtable.

## What it gained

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

## What did not help

- **Three shards in place of twelve** saved 5% of apply. So the cost is per write, not per entry as we had thought.
- **A stack of freed blocks for each thread, in front of `mimalloc`**, whose misses were 7% of all CPU. They moved
  to whoever touched the block next. It was never committed.
- **`O_DIRECT` with `O_DSYNC` for the log**, in a small C program: 79 µs of CPU a sync, against 72 to 92 µs for
  overwriting a recycled file, which `raft-engine` does once the log has passed 256 MiB. A fresh file costs 127 µs.

## Does it still earn its lines?

Later, three variants ran alone on a machine: three nodes of two cores, scale 0.003, 100,000 requests a second, which was about where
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

[The bar for an acknowledgement](write-cost.md#the-bar-for-an-acknowledgement) was missed by all of them.

## A busy shard never used it

A batch of many keys went straight to the database, which suits a load. But under saturating votes one tick's batch is that large too, so the buffer was passed by just when it would have netted the most.
A large batch now stays in the buffer if over a sixteenth of it is deletions, as with moves in a ranking (`churns`).

Zipf votes at saturation, in thousands a second, on three one-core nodes of a busy machine. One program without a profile, with a switch, in turn:

| | | | | |
| --- | --- | --- | --- | --- |
| before | 23.4 | 21.7 | 22.5 | 26.3 |
| **kept** | 25.7 | 24.8 | 27.5 | 29.7 |
| and an overflowing buffer passes the memtable by | 22.7 | 24.2 | 26.0 | 26.3 |

That is about 15%, and only at saturation.
