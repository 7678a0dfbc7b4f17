# Long keys stayed in a node's memory

**How it showed.** Five `INSERT`s, each with a primary key of 60 MB, took a node to 4.8 GB, and to 3.7 GB again after a restart. The same values in another column took 0.7 GB.

**Cause.** RocksDB keeps the first and the last key of each file in memory and in its manifest, and each file's index is pinned. Only the row's size bounded a key.

**Fix.** A new primary key or `UNIQUE` value may take 256 KiB once it is encoded, and otherwise gets `54000`, as one of 2.7 KB does in PostgreSQL (`query/src/write/mod.rs`). 600 MB of the longest
left a restarted node at 154 MiB. The shards do not check it, so the log is replayed as it was, and older rows can still be changed, deleted and restored.

**Still open.** A column that is only indexed, or by which a cache is keyed or ordered, has the same effect (`tests/known/x91_*`). A write never fails on account of those. Nor can the row be left out as too much work:
an index that lacks one is built again, and would be for as long as the row is there. It takes a layout in which a stored key holds only the start of a long value.

**Test.** `crates/sim/tests/sim/long_keys.rs`: `no_write_stores_a_very_long_key`. `crates/query/tests/query/constraints.rs`:
`a_row_that_has_a_very_long_unique_value_can_still_be_changed`, since at first such a row could not be given another primary key.

**Cost.** Such keys were accepted. An `INSERT … ON CONFLICT` that names an older one may be refused too.
