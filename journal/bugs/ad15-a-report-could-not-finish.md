# A report could not finish beside writers or a split (ad15, ad21)

**Found by** an outside review of the admitted limits.

**How it showed.** A `REPEATABLE READ` transaction of plain `SELECT`s got `40001` after five seconds of others' writes, or at once after a split. So did every retry.

**Cause.** Shards keep undo by age alone, and neither half of a split can read an earlier epoch.

**Fix.** A snapshot that is a second old has the replicas freeze every table, as a dump does (`query/src/tables/lasting.rs`). A plain query that is told that its epoch is too old runs again on those, which now serve lookups by key too.
A replica keeps a snapshot of its store from just before a split, for as long as its undo. So an epoch can still be frozen after the split.

Keeping undo for open transactions would have served indexes too, but its memory would grow with others' writes.

**Test.** `crates/node/tests/isolation/reports.rs`. Both failed before.

**Cost.** Each snapshot starts a timer, and one that lasts calls every node and keeps the stores from freeing what is overwritten. Frozen tables have no index but primary and unique keys, so other searches scan. Not timed.

**Left.** A node holds 32 such snapshots, and further ones fail as before. So do writes and locking reads at an old snapshot, and a snapshot that more than 32 MiB of a shard's writes overtake in its first second.
