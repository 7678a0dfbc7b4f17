# A node without a majority held each relayed read for a second (dr12)

**Found by** an outside test of [the fix for re3](re3-a-pool-missed-what-it-had-been-told.md).

**How it showed.** With two of three nodes down, each `SELECT` through the third took a second.

**Cause.** The reply waits until no node can hide what it shows. A node cannot tell dead peers from a majority beyond a cut, so it waited out their leases every time.

**Fix** (`follow/src/freshness/absence.rs`). PostgreSQL can tell. Each lease comes of a follower's snapshot, so a node that is cut off keeps looking for a follower's connection. Once there has been none for a second, nothing is held, commits included.
A follower takes no snapshot until its connection is 300 ms old, so none slips between two looks.

**Not chosen.** Remembering the snapshots that have been waited out helps only an idle database.

**What is left.** While a majority does go on beyond a cut, each read still takes a second, or a pool would go back. So it does while a paused follower, or another cluster's, keeps its connection to that database.

**Tests.** `a_node_without_a_majority_holds_no_read_for_caches_that_nobody_can_have`, which failed before, and the file's own. None starts a follower between two looks.

**Cost.** Such a node keeps one connection, and reads `pg_stat_activity` up to 25 times a second. A follower starts up to 300 ms later.
