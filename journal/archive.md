# A log of changes that leaves the cluster

**Problem.** A restore could only go back to a backup, so a bad `DELETE` cost up to a day of writes. Nothing could feed a search engine either. The shards' change log looked like the answer, and is not: it has the changes of sources,
and table rows only for prepares. Frames, which say what belongs to an epoch, last ten seconds.

Three things had to be chosen: where rows' changes wait, who remembers the epochs, and what a consumer talks to.

## Where the changes wait

| option | why, or why not |
| --- | --- |
| Read undo | It is in memory for five seconds, so any crash of the reader makes a gap. |
| A hidden source for each table | Every frame would name its keys, a large write would lapse it, and `TRUNCATE` has no changes. |
| Add the rows to each record of the change log | A new format for the hottest record, and the sequencer's horizon would have to wait for a reader outside. |
| Ship the Raft log | Its entries are ops, so the reader would have to be a replica. |
| **A *trail*: keys of its own in the shard's store** | Chosen. Each replica writes the same, so it is moved, rebuilt and split with the shard, and costs nothing while no reader has a bookmark. |

All but the last are *reasoned*. The bound is applied by the state machine: the entry that takes a bookmark past its limit drops it, and the last to go takes the trail along. So nothing has to notice that a reader has died.

**A transaction's rows go into the trail when it prepares.** The first design wrote them at its outcome, where the rows are stored. But an epoch shows a transaction before its outcome is logged, and a large write's outcomes are put off for seconds.
The reader would have waited for them. Worse, an outcome stores nothing for a table that has been dropped meanwhile, so a restore to just before a `DROP TABLE` could have had half of the last write. Now the outcome is nine bytes, and the reader holds what is prepared.

**A small table is emptied row by row, and a large one by a range.** One `TRUNCATE` could be the first on one shard and the second on another. A consumer that is told of a `TRUNCATE` would then lose the rows that the first shard
had deleted and inserted again unchanged, since those are no change. So a shard with a trail always uses the range. A change is then undone exactly if its own shard has a later wipe in the batch, even across a split.

## Who remembers the epochs

The difference between any two epochs needs only each shard's position at both, and the prepares that count already. So nothing about epochs has to be durable.

| option | why, or why not |
| --- | --- |
| Keep frames for longer | 125 a second, with all their notices, on the sequencer's disk. |
| Have each leader log the epoch now and then | An entry for each shard and tick, even when idle, and an election loses some. |
| Take one step over the whole time that the archive was away | Simplest, but a bad `DELETE` in that time could not be left out. It is the fallback. |
| **Each store notes ten *cuts* a second in memory** | Chosen. 8 MiB, thinned with age. Any one store that survives is enough. |

The price is that a consumer's transaction is a tenth of a second's transactions, and not one.

## What a consumer talks to

PostgreSQL's replication protocol at the gateway would have served Debezium and subscriptions directly. It needs slots that are durable in the cluster, an exported snapshot, publications, and a read of every shard for each consumer.
And one slow consumer would decide what 400 shards keep. Here only the archive talks to the cluster, and consumers read its files. They need no state but one number, and the rights are the directory's.
The output is Debezium's JSON, which is what most tools read behind such a connector anyway. Serving `pgoutput` from an archive is the next step, and needs nothing from the cluster.

A restore makes an ordinary backup of the moment, and loads that. So nothing new writes to a cluster, and each row is loaded once however often it changed. A backup need not be of a cut, since a batch has whole rows and can overlap it.

## Checked

`node/tests/backup/archives.rs` runs transfers, writes in rounds, `TRUNCATE`, DDL and splits, while it kills nodes and the archive. A consumer checks every `before` against its copy, and the bank after every batch.
Restores are compared with the consumer's copy. Forty seeds passed (`ARCHIVE_SEEDS=40`), with no fault found in the product. One test did show that a live archive could pass a small `--max-lag` between two moves of its bookmarks,
which were ten seconds apart. They now also move after a quarter of that many bytes.

Apache Flink 1.20.1 read `changes --table posts --rows-only` as `debezium-json`: 253,008 events of nine types of column. Its count, sums and distinct counts were those of the cluster. That was one run by hand, and no test repeats it.

### An archive spliced two histories

An independent check put old disks back under an archived cluster, and wrote on. The archive noticed nothing, and restored 300 abandoned rows beside 1,200 of 1,500 new ones: a state that never was. It had gone by the catalog's notes of losses.
But when the sequencer goes back with its shards, nothing is noted, and epochs and positions are simply used again. A client's token already answers that question, so each cut now has one, and the notes are no longer read.
A node gives cuts or changes only if it vouches for the token, a page of the trail ends at the cut that was vouched for, and a backup gets its name only once the log has passed it on the same history.
The archive then ends with an error, since its files are named by epochs that would now mean two things. The figures below are from before this, when a page could run ahead of its cut.

## Measured

A development build, with its assertions. Three nodes of one thread and three shards shared three cores with the client and the archive, on a machine with a load of over 100. So only large differences mean anything.

128 clients updated single rows of about 110 bytes, in three rounds of 8 s each way:

| | writes a second | the nodes' CPU for a write, µs | p99, ms |
| --- | --- | --- | --- |
| no archive | 2,473, 2,421, 4,646 | 534, 488, 285 | 119, 162, 90 |
| archiving | 4,467, 2,542, 2,994 | 338, 434, 356 | 83, 146, 124 |
| the archive killed | 3,156, 4,101, 3,633 | 363, 303, 337 | 112, 105, 94 |

The trail's cost is lost in that noise, and is not known. It is one more put for each entry, with both images of each row. The archive itself took 10 to 13 µs for a write. A write reached a consumer 108 ms after its reply (the median of 40, and 175 at worst).

| single runs | 100,000 rows inserted while the archive was dead | a million more, and then a node killed |
| --- | --- | --- |
| the archive's CPU to catch up | 0.18 s | 1.8 s |
| its peak memory | 68 MiB | 68 MiB |
| `changes` from the start | 253,000 events in 1.1 s | 1,263,000 in 4.3 s |
| `restore --until`, to before a `DELETE`, on one node | 200,000 rows in 2.3 s | 1,190,000 in 15.3 s |

## What is left

- One process reads every shard. At 1.8 µs a row in bulk, one core would about keep up with 600,000 writes a second, which is untried. Several archives could each take some of the shards, at the same cuts.
- The archive holds a transaction in memory from its prepares to its commit, so a write of millions of rows takes that much.
- No metric says how far behind an archive is, or that it has been dropped. Only its own log does.
- The bookmarks' type (`Trail`) is not among the pinned ones yet.
- Untested: a rebuilt sequencer under an archive, and a backup that is taken while a `UNIQUE` is being added. The first skips cuts that go back, or ends the archive. The second has the restore mend the claims.

[The drills](drills.md#the-archive) have figures from a release build on a quiet machine.
