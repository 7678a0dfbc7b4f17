# A lost shard stopped sequences for the sound ones (pr2)

**Found by** an outside test of lost shards.

**How it showed.** Three stores and two voters grew by a store, and two stores died. Half of the shards were sound, but every `INSERT` with a `serial` got `40001`, and DDL got `40003`.

**Cause.** Both voters kept their seats, so the sequencer's majority could be a minority of every shard. A block of numbers then [waits for keepers](ad1-the-sequencer-went-on-without-its-witnesses.md): all of one shard, or a majority of each. With two of four stores dead there is neither.

**Fix.** While the sequencer has room for every store, a voter gives its seat to one, if no keepers are then needed (`fleet/src/placement.rs`). A first version moved the seat even where that gained nothing, which a story in `majorities.rs` noticed.

Asking fewer keepers would lose acknowledged numbers. If the two live stores kept a block, then one of them and both voters could go back, and a restart could hear all but the other.

**Left.** The wait remains wherever keepers are needed, one shard has no majority and each other lacks a node. That takes very few shards, or voters that must keep their seats since they alone cover a zone.

**Test.** `four_stores_and_two_voters_draw_numbers_and_run_ddl_beside_lost_shards`, in the simulator's `keepers.rs`. Without the fix, its `nextval` gets `40001`.

**Cost.** Such a cluster moves one seat of the sequencer, and its second voter is then a spare.
