# Loading in bulk

## One seek for a run of inserts

The machine had two to three times as many runnable threads as cores, and one program's CPU time varied by up to 40% between
runs, so trust the counts more than the times. A figure is for three nodes of two cores together, with all five of
[the benchmark's](../crates/bench/README.md) caches, unless it says otherwise.

Loading was slow, and we guessed that compaction was why. It was 19% of the CPU. Applying the log was 65%, and its largest part was proving that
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

## Ten times the rows

One node of two threads loaded 5.3 and then 53 million rows, on crowded cores (one run each). `COPY` took 24 and 197 s, and the largest cache 3.3 and 24 s. The crowd varied, so the CPU times say more:
applying grew 12 times, from 13 to 157 s, and compaction 28 times, from 5 to 137. All together grew 15 times, against an aim of 12. Nothing was changed.

Keys are hashed, so each level rewrites them, and the larger load fills more levels. A quarter of what its compactions wrote went from level 0 to level 0, while they waited for a core. Forbidding those was not tried.

The larger load peaked at 980 MiB, on 480 MiB of budgets. With half those rows, a node that served on 294 MiB of budgets took 640 MiB, and 402 with huge pages off and freed memory given back at once.

## On a large cluster

Two more things slowed `COPY` on [many machines](scale.md).

| wall | how it showed | what changed |
| --- | --- | --- |
| **Every `COPY` began with a transaction over all shards**, since it could not yet know that it was large. | 1,000 shards: 16,000 rows a second. | The first rows wait until that is known. Not measured by itself. |
| **A bulk load sent every row to every node.** With many shards a batch is small, so its rows rode in notices. We had blamed the clients, which in fact were idle. | 40 nodes: 17 MB/s of frames into each, and 250,000 rows a second while comments loaded. 1,000 nodes: the tree fell behind, hundreds were marked down, and `COPY` was refused. | An op says that it is part of a load, and its keys are only named. 40 local nodes: 89 MB of frames for each became 5.3. |

## Forty servers waited for round trips

Loading took [111 to 137 s](fifth-large-run.md) against about 23, with the servers 60% idle at first. One machine's log of that run has the answer. It loaded 17,000 threads a second, then 22,000 comments, and then 110,000 votes,
on six connections. Whatever the table, that is 1.2 to 2 MB a second for each connection, or **one window of 256 KiB in each 0.13 to 0.2 s.**

The window halved whenever a batch took over 200 ms to show. On forty servers a write of one row takes 100 ms, and 190 at p99. Three more things kept it at its least:

- It halved for every slow batch, though all in flight had met the same wait.
- Each `COPY` began at the least. The benchmark's are of 3 MB, which is over in a dozen round trips.
- Such a `COPY` fills no shard's batch, so all go out at its end, and every load sent them in the order of the shards.

Now the two legs count apart (`query/src/copy/window.rs`). A batch is slow if its shard takes 200 ms to store it, which is a real queue, or if it takes 600 ms to show. Beside other clients that stays 200.
A load begins with the window of the node's last, and sends its fullest batch first.

*The cause is inferred from those rates.* Processes that share a few cores cannot show it, since they are never idle.
