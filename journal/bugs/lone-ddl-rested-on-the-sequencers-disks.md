# DDL and a sequence's numbers rested on the sequencer's disks alone

**How it showed.** `CREATE ROLE` was acknowledged, the power of all eight nodes failed, and three voters that were a minority of every shard came back on disks from
just before. The role was gone. In the same way `nextval` gave a number twice.

**Cause.** Every node writes a copy of the catalog and the sequences to its log, but nothing waited for that.

**Fix.** Before DDL is acknowledged or a block of numbers is used, a majority of some shard's replicas sync their copies (`epoch/src/keepers.rs`). That is skipped where
no majority of the voters is a minority of every shard, as in a cluster of three or four, or of five with the usual number of shards.

**Test.** `crates/sim/tests/sim/histories.rs`: `lone_ddl_is_kept_although_the_disks_go_as_it_is_acknowledged` and
`no_number_is_drawn_twice_although_the_disks_go_as_it_is_drawn`.

**Cost.** In other clusters, each change of the catalog and each block of a sequence takes one more round trip and sync, and three nodes write their whole copy for it, however large. One more message between nodes.
