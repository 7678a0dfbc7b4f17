# pr2: lost shards can stop `serial` inserts on sound ones (open)

**Who found it.** An outside test of the core under faults.

**How it shows.** Two of four stores die, beside two voters that hold no shard. The sequencer and some shards keep their majorities. Once a block of numbers is used up, inserts with a `serial` time out, and DDL gets `40003`, until a store is back.

**Cause.** Most of that sequencer's voters are a minority of every shard, so a new block or catalog is first given to keepers (`epoch/src/keepers.rs`): all of one shard, or a majority of each. Neither is left.

**Why it is open.** No fix was built. Taking the two running stores for enough is unsafe: a restarted sequencer need not hear both, and the one that it hears may have an old disk. It would then give numbers out again.
The placement could avoid seating both voters beside four stores, as the script's control shows. That changes which faults such a cluster survives, and was not tried.

**Test.** `tests/known/pr2_lost_shard_stops_serial_inserts_on_sound_shards.py`.
