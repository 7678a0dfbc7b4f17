# Where a write's time went

Under the Quillhouse mix, writes are 1.5% of the requests and took about a quarter of the CPU. This is a map of what was done
about that, in order, and of the figures that belong to no one decision.

| the bottleneck | the decision |
| --- | --- |
| Each write had its own syncs and packets | [Gather them on a beat](write-beat.md) |
| Loading proved each key absent | [One seek for a run of inserts](bulk-load.md) |
| RocksDB's memtable held keys that were soon overwritten | [A write buffer of our own](write-buffer.md), which also [bounded the process's memory](memory.md) |
| Compaction took the workers' cores | [It rests by itself](compaction-pace.md) |
| Filters did not fit in a small cache | [Whole while they fit](filters.md) |
| Three replicas do the same work | [They still do](deriving-once.md) |
| Every node hears of every write | [Cheaper frames](frames.md) |

## After the beat and the cheaper inserts, before the buffer

The machine had two to three times as many runnable threads as cores, and one program's CPU time varied by up to 40% between
runs, so trust the counts more than the times. A figure is for three nodes of two cores together, with all five of
[the benchmark's](../crates/bench/README.md) caches, unless it says otherwise.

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

## The bar for an acknowledgement

**The bar of 25 ms at p99 under the mix was not shown then.** Votes alone [met it](write-beat.md#what-did-not-help). At
100,000 requests a second, with caches still warming, two runs had an ack p50 of 26 and 17 ms and a p99
of 185 and 80 ms. A third with `--local-commit` had 9.5 and 40 ms. So about half of the wait comes
after the write is durable. View maintenance was 18% of that profile, and was one task on each node.

**It was missed again later**, at the same rate and alone on a machine, by [every variant](write-buffer.md#does-it-still-earn-its-lines). We did not find out why. A write passes
through a worker's queue about a dozen times, behind hits, and waits for two syncs in turn; those are the first things to look at.

[Shorter rounds](stalls.md) came of that. [The benchmarks](../docs/benchmarks.md) have the current figure.

## A whole write, after the tick

The aims were three times `bbb366f`'s writes for each core, 7 µs to apply a vote, and 100,000 votes a second on one thread. **The first is missed by far, the second is met only on one thread, and the third was not shown.**

`tributary bench writes` on three one-core nodes at scale 0.001, one run each. The cores' neighbours were busy, and one build's rate varied by 30% between runs.

| votes a second (µs of CPU for each, on all nodes) | connections | Zipf | uniform | one thread, while it is read |
| --- | --- | --- | --- | --- |
| `bbb366f`, with a profile | 384 | 20,100 (125) | 14,800 (187) | |
| `ff84a342`, with a profile | 384 | 23,300 (89) | 19,200 (137) | |
| the same way of writing, with no profile | 3,000 | 23,700 (118) | 14,300 (187) | 43,000 (60) |
| with one wake-up for each writer, and one seek for each bucket | 3,000 | 24,400 (118) | 17,800 (165) | 38,700 (63) |

With 384 connections each write takes two ticks, so no saving can take that run past 24,000 unless a write fits in one.

The profile is flat. Under Zipf votes the workers are 55% of it, a fifth of that in the kernel, applying is 37%, and the log 4%. No function of ours has 2%.
A vote on one thread takes 6 µs to apply, since an entry's votes are netted, and 45% of that was RocksDB's search for a duplicate. The rest of such a vote is its session's, and divides among cores.

| change | gain by itself |
| --- | --- |
| A request waits for its epoch to settle on behalf of its writes, so each session is woken once and not three times or more | Within the noise of the table. |
| One seek from the least of a bucket's new keys, whichever writes they are in | None: the searches stayed in the profile. *Wrong guess:* that rising ids arrive in order. They come through several nodes, so the least is usually below some that are stored. |
| One scan along those keys, which is given up if it meets too many other rows (`machine/vacancies.rs`) | Not measured. It can save at most that 45%, and nothing for random ids. |

*Wrong guess:* that hand-offs between the worker, the log and the applier were worth cutting. Switching was under 1% of the samples, since a tick has only a few. So was allocating, on the applying thread.

What is left for a large gain is fewer stored keys for each vote, of which four in six are moves in rankings, and a way through the session that builds no deep future.
