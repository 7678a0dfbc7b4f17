# A `TRUNCATE` took keys that it did not touch

**How it shows.** `TRUNCATE` of 100,000 votes evicted 10 of 10 resident keys, none of which showed any of them.

**Cause.** Past 512 KiB on a shard, it deleted a range of keys without reading the rows. So nobody knew which keys of the table's sources had changed. They lapsed, and their caches got new ids.

**Fixed up to a bound.** The shard still deletes a range, but first reads up to 32 MiB of it, about 300,000 narrow rows, and [names their keys](x50-a-write-that-stored-too-much-took-a-caches-keys.md).
It keeps no undo and logs no rows. Past that bound the sources at first lapsed as before.
The tests are `a_large_truncation_evicts_only_the_keys_that_it_touches` in `crates/sim/tests/sim/untold.rs`, and `a_truncation_names_every_key_that_it_changes_if_it_can_read_the_rows` in `crates/shard/tests/machine/bounds.rs`.
Seeds from 6,000,000,000 on delete a range for a table of a few rows, beside splits, moves and lost disks. So does `random_histories_agree_with_the_model_when_tables_are_wiped`,
in plain writes and in transactions. Both fail if one row's key is left out.

The bound is [less with many shards or caches](x55-a-truncate-timed-out.md).

**Attacked.** Real processes answered 17 caches alike with and without them, in snapshots and at rest, around truncations of up to 500,000 rows, with kills and pauses.
So they did in front of a PostgreSQL, where a `TRUNCATE` copies the table again and never comes this way.

**Cost.** The shard takes no other write while it reads. `TRUNCATE` of a million votes under one cache took 0.6 s, and 0.04 s before, in a debug build on a busy machine. One that is past the bound
reads its 32 MiB in vain. Its frame lists the keys, as for any large write.

**Tried before, and taken out.** A large write now [lists its keys](k5-a-large-write-evicted-other-keys.md), so `TRUNCATE` was made to delete row by row up to a much higher bound. With 32 MiB on each shard it kept every key
through 500,000 rows, but took 2 s, and 1,100,000 rows ran into the default timeout. With 48 MiB over all shards, 280,000 rows took 2.1 s in a debug build on a busy machine, and held up the shards' other writes
meanwhile. A range of 500,000 takes 0.14 s in a release build. So it only moved the bound, and made a statement that always succeeds able to time out.

These were considered, and not built:

- *No bound.* An entry would take time and memory in proportion to the table, on every replica and at every replay. [That stopped shards](../bounded-entries.md).
- *Emptying the sources too, under their own ids.* That is right for a source that needs a row of the table, but not for one that only attaches it, as a post does its count of votes. All of its entries may
  change. And an index's entries lie on other shards than their rows, with nothing to say which shard's they are, while one shard may empty its range and the next delete row by row.
- *A spare, as for [an index that lags](x50-a-lagging-index-took-its-caches-keys.md).* There the results stay exact meanwhile. Here none is known to be until it is computed again, which needs the spare.
  So the keys would be in memory, but could not be read.

**Fixed past the bound.** The shard now says only that any key may have changed, but keeps the source's id, and fills it again like any whose changes go untold. A node keeps the results that read it, as *stale* ones
(`view/src/maintain/stale.rs`). Each is computed afresh in its place at its next read, which is never refused, and runs uncached until the source can be read. That is the last option above: a key that cannot be read
from memory for a moment still keeps its place and its popularity. A table's own index lapses as before.

- *Listing the keys later, from a snapshot of the store* (reasoned). Every write in the cluster would wait for that, so it would only move the bound.
- *Asking the shard which of a node's keys had rows* (reasoned). It would spare the untouched keys their refill, but a node has only their hashes, and an index's entries are on other shards.

*Wrong guess:* that a failed refill could simply be asked for again. Its reader did so at once, and the simulator never got to the next millisecond.

The tests are `a_truncation_that_names_no_keys_evicts_none` and `sources_whose_keys_cannot_be_named_are_filled_again_under_their_ids`, beside those above. The step that makes results stale visits all of them once.

[Reads that are under way](x55-reads-under-way-got-40001.md) are now answered.
