# A `TRUNCATE` takes keys that it does not touch

**This is still open** (`tests/known/x55_*`).

**How it shows.** `TRUNCATE` of 100,000 votes evicted 10 of 10 resident keys, none of which showed any of them.

**Cause.** Past 512 KiB on a shard, it deletes a range of keys without reading the rows. So nobody knows which keys of the table's sources have changed. They lapse, and their caches get new ids.

**Tried, and taken out.** A large write now [lists its keys](k5-a-large-write-evicted-other-keys.md), so `TRUNCATE` was made to delete row by row up to a much higher bound. With 32 MiB on each shard it kept every key
through 500,000 rows, but took 2 s, and 1,100,000 rows ran into the default timeout. With 48 MiB over all shards, 280,000 rows took 2.1 s in a debug build on a busy machine, and held up the shards' other writes
meanwhile. A range of 500,000 takes 0.14 s in a release build. So it only moved the bound, and made a statement that always succeeds able to time out.

These were considered, and not built:

- *No bound.* An entry would take time and memory in proportion to the table, on every replica and at every replay. [That stopped shards](../bounded-entries.md).
- *Emptying the sources too, under their own ids.* That is right for a source that needs a row of the table, but not for one that only attaches it, as a post does its count of votes. All of its entries may
  change. And an index's entries lie on other shards than their rows, with nothing to say which shard's they are, while one shard may empty its range and the next delete row by row.
- *A spare, as for [an index that lags](x50-a-lagging-index-took-its-caches-keys.md).* There the results stay exact meanwhile. Here none is known to be until it is computed again, which needs the spare.
  So the keys would be in memory, but could not be read.

[Reads that are under way](x55-reads-under-way-got-40001.md) are now answered.
