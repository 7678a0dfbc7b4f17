# Long keys stayed in a node's memory

**How it showed.** Five `INSERT`s, each with a primary key of 60 MB, took a node to 4.8 GB, and to 3.7 GB again after a restart. The same values in another column took 0.7 GB.

**Cause.** RocksDB keeps the first and the last key of each file in memory and in its manifest, and each file's index is pinned. Only the row's size bounded a key.

**Fix.** A new primary key or `UNIQUE` value may take 256 KiB once it is encoded, and otherwise gets `54000`, as one of 2.7 KB does in PostgreSQL (`query/src/write/mod.rs`). 600 MB of the longest
left a restarted node at 154 MiB. The shards do not check it, so the log is replayed as it was, and older rows can still be changed, deleted and restored.

**What that left, at `bbb366f`.** A column that is only indexed, or by which a cache is keyed or ordered, has the same effect. A write never fails on account of those. Nor can the row be left out as too much work:
an index that lacks one is built again, and would be for as long as the row is there. It takes a layout in which a stored key holds only the start of a long value.

Unpinning the files' indexes was tried. Forty indexed values of 8 MB then took 1.8 GB, against 1.7 GB with the pins and 0.2 GB without the index. After a restart they took 1.2 GB, against 2.0.
Refusing the write, as PostgreSQL does for a B-tree, would refuse some that it accepts. A hash or partial index is built here like any other, over all rows, and PostgreSQL knows nothing of a cache's keys.

**Test.** `crates/sim/tests/sim/long_keys.rs`: `no_write_stores_a_very_long_key`. `crates/query/tests/query/constraints.rs`:
`a_row_that_has_a_very_long_unique_value_can_still_be_changed`, since at first such a row could not be given another primary key.

**Cost.** Such keys were accepted. An `INSERT … ON CONFLICT` that names an older one may be refused too.

## A head and a hash

**Options.**

1. Abridge long values in the key encoding. Equality survives, but two values with a common start would then be *ordered* by their hashes, which is a wrong answer. Keys are also decoded in a dozen places.
2. Refuse the write. That cannot serve for a cache's keys, or for a hash or partial index.
3. Abridge at the store's edge, put the rest of the key in the value, and sort the keys that share a head when they are scanned. Nothing above the store knows.

**Choice.** The third (`store/src/rocks/long_keys.rs`). A first draft hashed all that follows the head. Then 100,000 rows with the *same* long value would be 100,000 keys to sort for every page of a scan.
So the hash covers only up to the end of the encoded string, and what follows is kept in order after it. A lookup of one value goes straight to its hash. The hash is SHA-256, since clients choose the keys.

**Result.** One node, a debug build, 24 values of 50 MB that differ only in their last bytes, single runs:

| | peak after 12 and after 24, MiB | after a restart | the slowest write of those timed |
| --- | --- | --- | --- |
| no index | 1,028; 1,281 | 349 | 0.7 s |
| an index | 1,612; 2,866 | 423 | 1.1 s |
| a cache keyed by it | 1,459; 2,030 | 336 | 0.8 s |
| a cache ordered by it | 2,231; 3,115 | 246 | 1.3 s |

Nothing stays, and writes no longer stall. The peaks are copies on the way: the entry, its undo, its changes, the buffer, four memtables and a compaction.

**Tests.** In `long_keys.rs`: `long_keys_are_stored_short_and_read_in_order` and `keys_that_were_stored_whole_are_abridged_once`. `store/tests/model.rs` now has long keys on the real disk.

**Who tried to break it, and how.** A reviewer who had not written the fix indexed, and keyed, grouped, joined and ordered caches both ways by, text, `bytea`, arrays and numerics of 4 KiB to 1.2 MB with common starts.
114 queries agreed with PostgreSQL after writes, a restart, splits, and the rebuilding of a node from an empty disk.
So they did for data that `bbb366f` had stored, after the upgrade, a backup and restore, and a `TRUNCATE`.
