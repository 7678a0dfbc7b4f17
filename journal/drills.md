# Drills at ten times the usual size

**The problem.** The [operator's views](onlookers.md), [the archive](archive.md), [rolling upgrades](rolling-upgrades.md) and [a forum's pages](forum-pages.md) had mostly been timed in development builds, on a machine with a load of 100.
So nobody knew whether a late answer was the product's or the machine's, or what grew faster than its job.

**The method.** [The drills](../tests/drills/README.md) use each from `psycopg`, on three nodes of two threads, and kill nodes meanwhile. The nodes, the client and any PostgreSQL 15 had eight cores to themselves, and shared a disk with compilers.
The build is `88f6aec4` with its profile, unless a row says *dev*, which is a development build of `a48ce142`. Each figure is from one run, and is a median in ms unless it says otherwise.

| what | usual | ten times | through a crash |
| --- | --- | --- | --- |
| **Sessions** (*dev*), each with a lock, and a fifth waiting | 500 | 5,000 | The first look took 0.1 s at both sizes. The rest was no slower. |
| all of `pg_stat_activity`; of `pg_locks` | 5.4; 3.1 | 67; 42 | |
| who blocks whom, with the blockers' queries | 4.2 | 51 | |
| a cancellation from another node, until its client hears | 1.8 | 3.7 | |
| a migration's blocker found and ended, until the DDL is done | 12 | 42 | The first took 0.9 and 1.0 s. |
| `tributary.sizes`; `EXPLAIN ANALYZE` of a scan, at 200 rows a session | 0.6; 63 | 0.6; 860 | |
| all sessions ended, until none has a lock, once | | | 31 and 52 |
| **An archive** beside eight writers, in seconds | 100,000 rows | a million | A node, the archive, `changes` and Flink were all killed. |
| the first backup; every row out of `changes` | 0.7; 0.3 | 3.7; 2.3 | |
| a write's reply, until the consumer has it, the worst of ten | 0.11 | 0.16 | |
| catching up with a fifth of the rows | 0.2 | 1.1 | Flink resumed from its checkpoint, and ended with the cluster's totals. |
| a restore to a second before a `DELETE` | 0.5 | 3.3 | It had no later write, and lacked only the last 0.03 and 0.07 s. |
| **An upgrade** under 16 writers (plain release builds) | 3 nodes | 30, on 16 cores | One node was killed halfway. No write was lost. |
| all of it; a client's longest gap, in seconds | 7; 0.04 | 31; 0.08 | The gap was 0.09 at both sizes. |
| **Own tables:** PostgreSQL's time, a miss, a hit, a write | | | Each node was killed in turn. 5,815 answers equalled PostgreSQL's, no statement failed, and the slowest write took 0.25 s. |
| a tree's first 200, of 300 comments or 3,000 | 1.5, 2.8, 0.19, 4.1 | 4.3, **33**, 0.31, 2.8 | |
| 10 ancestors or 100 | 1.1, 0.7, 0.11, 3.6 | 1.0, 0.9, 0.10, 2.2 | |
| the top three replies, among 300 or 3,000 | 0.5, 1.2, 0.09, 2.9 | 1.7, 8.2, 0.19, 1.9 | |
| a rank by `count(*)`, among 100,000 or a million | 3.8, 0.23, 0.06, 1.9 | 21, 0.31, 0.09, 2.4 | |
| the same by `rank()` | 55, 0.28, 0.10, 2.6 | 1,821, 0.29, 0.07, 2.6 | |
| 50 tags with ties, of 500 or 5,000 | 1.2, 1.0, 0.08, 2.1 | 4.0, 6.2, 0.09, 2.1 | |
| ranks of 3,000 users beside 1,000 writes a second: each pass; p99 | 0.19 to 0.37; 0.98 | 0.15 to 0.31; 0.77 | |
| **In front of an `en-US` PostgreSQL,** likewise | | | 3,657 answers were equal, and no statement failed. One kill in three held a write for 0.9 to 1.0 s, and the others for 0.25. |
| the tree (*dev*) | 1.7, 4.1, 0.16, 5.5 | 5.3, **33**, 0.30, 4.1 | |
| ancestors | 1.0, 0.5, 0.09, 4.0 | 0.7, 0.7, 0.08, 3.8 | |
| the top three | 0.4, 1.3, 0.11, 4.8 | 1.6, 7.3, 0.16, 4.0 | |
| a rank by `count(*)` | 2.7, 0.35, 0.11, 4.9 | 5.6, 0.24, 0.07, 3.0 | |
| by `rank()` | 58, 0.40, 0.07, 4.9 | 1,422, 0.27, 0.08, 4.5 | |
| ties | 0.7, 1.1, 0.11, 4.8 | 4.1, 4.0, 0.11, 4.1 | |
| ranks beside writes | 0.16 to 0.32; 0.84 | 0.20 to 0.32; 0.76 | |

## Sessions

**The usual way to ask who blocks whom was quadratic.** It joins the view to itself on `b.pid = ANY(pg_blocking_pids(w.pid))`, and such a join tried every pair: 131 ms among only 300 sessions, on shared cores, where the view alone took 7.
Now each element of an array is a key of the join (`query/src/exec/join.rs`), so `tags.id = ANY(posts.tag_ids)` is a lookup too. Only sides that cannot fail are taken, since they now meet other rows than in PostgreSQL.
Unnesting the array in the plan would have needed no change to the executor, but a left join would then pad once for each element.

## The archive

*A wrong alarm.* At first Flink's totals differed from the cluster's, and differently for each run over the same files. It reads waiting files in any order, and forgets a change that comes before the first rows.
The drill now holds changes back until Flink has those, and checks by itself that the files have each change once and in order. Flink's own checkpoint covers its crash. The one line that restarts `changes --after` is the drill's.

**What it costs writers is still within the noise.** In three turns of 64 clients, with no archive, a running one and a dead one: 12,342, 11,836 and 6,699 writes a second; 5,872, 5,699 and 5,324; 5,895, 6,008 and 6,222.
The rate halved in the first turn and stayed so with no archive too, perhaps for the shared disk. The nodes' CPU for a write was 147, 176 and 189 µs; 191, 203 and 219; 213, 203 and 194.

## Upgrades

The new release was [the patch](next-version.patch), which speaks version 11. Of 18,326 and 20,139 writes, 6 and 7 got `57P01` from a stopping node. They had not run, and a client has to connect again and repeat them. Only the killed node left outcomes unknown.

The history check ran once for each row, for 130 s, with its usual limits and seed. Each restart chose a release at random, and from 50 s on the new one. Every promise was kept, so the earlier runs' late answers were most likely the machine's.

| faults | nodes | version raised | acknowledged | writes resumed, at worst | past a timeout, at worst |
| --- | --- | --- | --- | --- | --- |
| kills | 3 | yes | 120,642 | 0.28 s | 2 ms |
| 14 kinds | 5 | yes | 78,049 | 0.38 s | 7 ms |
| storm | 3 | yes | 65,676 | not timed | 2 ms |
| kills, with either release throughout | 30 | no | 171,114 | 0.33 s | 18 ms |

## Pages

A rank takes 230 bytes a key, and under a millisecond even at p99. The 0.7 to 1.4 ms of before was the loaded machine's.

**A large tree's miss is still eight times PostgreSQL's time,** at 11 µs a comment. It was 61 ms where most comments hung from a chain of 100, since paths are then long. A busy node runs the program and builds no circuit, which takes 17 ms.
The profile has no peak: decoding and copying values 25%, allocating 23%, the store 22%, the kernel 15%, and the operators themselves 6%. A path is decoded into a vector of values, and encoded again, by each operator that it passes.
That takes a packed array in `value`, which every crate would feel, and was not begun. Cutting each level to the `LIMIT` was *reasoned* to gain little, since few levels have 200 rows.
