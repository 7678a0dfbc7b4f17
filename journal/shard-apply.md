# Applying writes, prepares and backfills

**One rule for every source.** An entry's writes run first. Then each source takes, for each base
row that they touched, its entry after less its entry before. A cut never splits an entry, so twenty
votes for one thread in one entry move its count and its rankings once.

**Backfills do not wait for locks.** A prepare computes its changes when it is logged, so a source
added later is missing from them. Making chunks and catalog changes wait for locks would let one hot
key starve a `CREATE CACHE` (reasoned). Instead the outcome entry derives the sources afresh from the
prepare's rows, and a filled source becomes *ready* only when the prepares from before have ended,
which their deadlines bound. The price is that a transaction derives twice, unless nothing
has changed in between: each replica keeps what its last prepare derived, and then stores that.

**A prepare has an entry to itself,** since spans and moments name it by position.

**What is persisted.** One record for each entry that changed a source or concerns a transaction,
so any leader can report from the cut and any replica can answer a pull. Table rows are not in it.
An entry that changed nothing is answered with the position of the last one that did, so a duplicate
key or an index's ingestion causes no epoch.

**Requests apply once** by a sequence and a low-water mark for each gateway boot, stored as one value
so that an entry costs one put. Forgetting the idlest gateway would let its old requests run again,
so each id carries the epoch at which it was issued, and the shard refuses those from before what it
forgot.

**Measured** with `cargo bench -p tributary-shard`: one thread, RocksDB, Zipf votes over 200,000
threads, on a busy shared machine. These are the best of two or three runs, and others took up to
a third longer.

| µs for each vote | no caches | a count and two rankings |
| --- | --- | --- |
| 2,000 in an entry | 2.9 | 14 |
| 16 in an entry | 3.8 | 21 |
| alone | | 28 |

With caches, about two thirds of that is RocksDB and the comparisons and copies that it makes: a
vote is its row, the count, and a deletion and a put in each ranking. Backfill takes 1.2 µs a vote.

**Tests.** Random histories of sources, ops, prepares, backfills, debts, trims and restarts are
compared with a model that recomputes everything. They passed at the first attempt, for 3,000 seeds,
which proved little, so we broke ten rules one at a time. The tests caught nine. The tenth, a stale
row in the older generation of the hot-row cache, needs more rows than a history has, and got a test
of its own.

**On three real nodes** sharing that overloaded machine, `COPY` loaded 3,000,000 votes at 366,000 a
second, bound by the apply thread. With all five caches and 4,800 votes a second, apply took about
50 µs a vote on each node, twice the figure above, probably because entries are tiny and processor
caches cold. The rankings' deletions also had RocksDB rewrite its base level after each flush, for 1.4
to 1.9 CPU-seconds a time.
