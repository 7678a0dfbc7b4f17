# Libraries for the durable half, and how they are driven

**`raft` 0.7, `raft-engine` and RocksDB**, each behind something narrow enough to simulate.

## Choosing

These are earlier measurements, one to three runs each on a busy virtual machine.

| | chosen | alternative |
| --- | --- | --- |
| Consensus, commands per CPU-second, one per entry | `raft`: 232-247k | `openraft`: 14-18k |
| Log, appends/s at 64 per fsync | `raft-engine`: 176k | plain file: 162k; RocksDB: 188k |
| Log, appends per CPU-second at 1,024 per fsync | `raft-engine`: 2.1M | plain file: 3.7M; RocksDB: 0.76M |
| Store, slowest write batch | RocksDB: 9 ms | `fjall`: 368-457 ms; `redb`: 497 ms |
| Store, votes per CPU-second | RocksDB: 57k | `fjall`: 55-58k; `redb`: 20k |

`raft` does no I/O, so the simulator runs it. RocksDB costs half an hour of CPU to build, and we pay
that for its tail latency and range deletes. Both Raft crates use protobuf 2, which hostile input can
crash, so peers speak our own encoding.

## Driving them

- **No write-ahead log in RocksDB** (reasoned). With one column family a crash leaves a prefix of the
  batches, each holding its applied index. The Raft log is truncated only behind a flush.
- **Raft, the fsync and the machines run apart.** With machines made to sleep for 3 s at a time, 86
  times in one run, there was no election.
- **Followers stand in a fixed order**, 100 ms apart, rather than at random, since one split vote takes
  a failover past a second (reasoned). In 300 simulated deaths of a leader, writes always resumed within 1 s.
- **Snapshots are staged, then copied into place.** That writes them twice. Streaming straight into
  place would leave a replica unable to lead for the whole transfer (reasoned).

## Rounds

At 5,000 writes a second over 24 groups, nearly every entry held one command, and a profile showed
58% of the time in the kernel, mostly switching threads. So a busy node now proposes for all its groups
together, once per round. From `examples/load.rs`, on a machine shared with other heavy work:

| round | syncs/s per node | cores per node | median commit |
| --- | --- | --- | --- |
| none | 3,913 | 0.68 | 0.5 ms |
| 1 ms | 1,898 | 0.50 | 1.2 ms |
| **2 ms** | 850 | 0.39 | 2.1 ms |
| 4 ms | 427 | 0.26 | 4.5 ms |

A repeat gave 0.61 cores without rounds and 0.46 with 2 ms. In two others, when the machine was so
overloaded that waiting for a core made batches anyway, the gain was small or none (0.38 to 0.31, and
0.27 to 0.31). A quiet node and the sequencer never wait for a round. [The beat](write-beat.md)
goes on from here.

With 2 ms rounds, 50,000 inserts a second took 1.0 core per node (p99 13 ms), and 4,000 clients reached
369,000 a second. Idle, 24 groups cost 0.4-0.7% of a core.

## Tombstones

This predates [the write buffer](write-buffer.md), in which most of them now cancel.
Each vote deletes and reinserts a row near the head of a ranking. `examples/ranking.rs` in the store
reads a top 50 under such writes. The last two rows were measured later, side by side.

| | p50 | p99 | process CPU |
| --- | --- | --- | --- |
| compact files that are dense in deletions | 867 µs | 4.6 ms | 9.3 s |
| that, and turn runs of tombstones into range deletions | 869 µs | 4.7 ms | 9.8 s |
| that, and flush when a scan meets 4,096 dead entries | 413 µs | 2.3 ms | 10.5 s |
| the same again | 354-390 µs | 1.5-3.2 ms | 8.6-9.4 s |
| **only the flush** | 471-485 µs | 2.0-2.3 ms | 6.7-7.0 s |

Compacting on deletions was our first guess, and wrong. On a real cluster every flush qualified, and
rewrote the whole base level, for about a tenth of a core whether or not anyone read a ranking.
