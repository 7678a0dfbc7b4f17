# A write that stored too much took a cache's keys

**How it showed.** A cache sorted by eighty expressions of a text. Another author's row of 8 MB evicted 10 of its 10 resident keys. An `INSERT` of 240,000 rows for other keys, under 32 caches, evicted 160 of 320.

**Cause.** The source *lapsed*: nobody worked out what the write had changed, so the source and its caches got new ids.

**Fix.** A key costs far less than its entries. So the shard now names the keys that such a write touches, and leaves only their changes *untold* (`shard/src/machine/untold.rs`). They get ordinary notices, and a pull of one fails,
which already evicted just its readers. Later writes' changes are derived from the tables alone, so they are told as usual, and resident results stay exact. What is stored is put right under the same id:

- An index is [mended from a spare](x50-a-lagging-index-took-its-caches-keys.md). One that waits for that no longer makes the cluster keep old frames, since it may wait for as long as the huge row is there.
- A source that lies with its rows is emptied, and refilled in small steps. If one row is too much for it, it waits until that row changes.

Meanwhile a miss that needs it runs uncached. Sources that would still lapse are derived first, so that the others cannot use up the entry's effort. The two cases above now evict nothing.

**A count that a ranking reads** at first still lapsed, since the ranking's changes cannot be derived while the count is refilled. They now go untold for that time. Their keys are found without the count: they are those of the
ranked rows that share a shard key with any changed row. The ranking, or its spare, is filled once the count is. If even naming the keys is too much, the results [become stale](x55-a-truncate-took-a-caches-keys.md).

**Still open.** A source lapses as before in these cases:

- It is also a table's index. Writes search those, and would be refused meanwhile.
- It comes to be one, or a new cache comes to read it, while it is refilled. Or its shard splits, and it is scattered, is read by one that is, or waits for a row.

**Test.** `crates/sim/tests/sim/untold.rs`, with the real limits and with low ones. `random_histories_agree_with_the_model_when_changes_go_untold`, in `crates/shard/tests/machine/`, holds a replica against the model.
Seeds from 5,000,000,000 on make a write of a few rows too much.

**Attacked.** Real processes were built so that some dozens of rows are too much. With kills and pauses, alone and in front of a PostgreSQL, no cached answer differed from the uncached one.

**Cost.** Such a write also names its keys, at eight bytes each in the change log. The `INSERT` above took 23 s, and 26 s before, in a debug build on a busy machine, so that was not measurable. An index takes twice the room until it is mended.
A pull that fails evicts the readers of all its keys, also those that a small write beside the large one touched. A shard's records have a new field, and its sources two new stages, which an earlier release cannot read. Older records are still read.

**Attacked.** The shard's side was read for replicas that could differ, for reads at older moments, and for transactions, splits, DDL and losses beside a refill. Thousands of seeds with
low thresholds, upheavals among them, gave no wrong answer. One bug was found: [an earlier release's log was replayed differently](an-earlier-log-was-replayed-by-new-rules.md).
