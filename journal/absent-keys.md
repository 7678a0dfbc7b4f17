# Proving inserts' keys absent together

**Problem.** A vote was to cost two thirds of what it did at `8c35c5ac`, and rankings were thought to be half of it.

## Where a write's time goes

Two profiles with call stacks, of a build with no guiding profile, on crowded cores. The figures are shares of all the nodes' samples, in percent.

| | saturating Zipf votes: three one-core nodes, scale 0.001 | the main mix of writes at 3,000 a second, beside 10,000 reads: three nodes of two cores, scale 0.01 |
| --- | --- | --- |
| applying | 40 | 19 |
| of that, **proving a key absent** | **18** | **5.4** |
| of that, deriving counts and rankings, with the rows that it reads | 9.5 | 4.1 |
| of that, the write buffer and cached buckets | 4.3 | 2.3 |
| the log, mostly in `fdatasync` | 1.4 | 9.1 |
| compaction, saving and charts | 7.5 | 6.9 |
| workers, and the leases' thread | 49 | 62, with the reads |

A search for an absent key asks the memtable, up to eight files of level 0 and a file of each level. For each it finds the file's reader, looks for deleted ranges, and waits for a line of the filter to come from memory.

## Options

| | why, or why not |
| --- | --- |
| Keep rankings only near their top | Hot threads are at the top, so Zipf votes would still move. All deriving and buffering is a seventh of a vote, so this cannot give 1.5 times. It changes what is stored. *Reasoned.* |
| Remember each bucket's greatest key | It helps only rising ids, which the benchmark's votes have and real ones do not. *Reasoned.* |
| A filter of whole keys in each [chart](blocks.md) | One miss of the processor's cache for each file, all at once. But RocksDB needs its own filters while there are no charts, so it is 33 MB more at scale 0.01. *Reasoned.* |
| The leader searches, and says so in the entry | It saves two searches of three, but changes the log's format, and searches on a worker. *Reasoned.* |
| **RocksDB's `MultiGet`, for all of an entry's inserts** | Chosen (`machine/vacancies.rs`). Each file is asked once for up to 32 keys, and their lines of the filter are fetched together. |

Upserts are left out, since their rows are as likely to be there. The search also ends once it has found eight rows, because each insert reads its row again and is only then charged for it.

## Measured

Saturating Zipf votes on crowded cores, one program with switches, in turn. Rates varied by half, so the figure is the applying threads' CPU over the workers', whose work did not change.

| | a bucket is scanned from so many inserts on | applying / workers |
| --- | --- | --- |
| one search for each key | 4 | 0.97, 1.04 |
| searched together | 4 | 0.87 |
| searched together | 12 | 0.69, 0.83 |
| searched together | 32 | 0.69 |

So applying is about a quarter cheaper, and a vote about a tenth. A scan now needs 16 inserts: it seeks in every file, which had only seemed cheap beside single searches.

Against `8c35c5ac`, in turn, with 2,100 connections, data in memory and no guiding profile. The nodes had their own cores, on a busy machine. Answers were not checked. In thousands of votes a second:

| | this build | `8c35c5ac` | ratio |
| --- | --- | --- | --- |
| before this change | 39.8, 27.6, 29.7 | 35.4, 29.0, 24.1 | 1.13, 0.95, 1.23 |
| after it, in another hour | 43.3, 42.9, 33.3 | 28.8, 23.9, 27.0 | 1.50, 1.79, 1.23 |

## What stands in the way

**The aim of 1.5 times is not shown.** The last medians differ by 1.59, but the first row and a tenth more come to only about 1.25, so much of that is probably noise. Half of a vote is on the workers: a third of that in the kernel, for the client's socket, and the rest spread over the session with no function above 2%.
To reach the aim by applying alone, applying would have to cost next to nothing.

In the main job the next largest costs are these. Neither was changed.

- **The log:** two syncs on each node for every tick, of about 200 µs each. [Cheaper ones](log-syncs.md) need a log that is written without a thread.
- **Compaction:** a tenth of a core on three nodes. By our reckoning most of the bytes that fill a buffer are records of the change log, which are soon deleted, yet eight buffers bring on a rewriting of the next level.
  Keeping those records apart would make that about a third as frequent. They are in the same atomic batch as the rows, so that needs another way to recover.
