# A node with late views took an epoch for settled

**Found by** reading the callers of `Cluster::settled()`, which was the floor of a node's reads and not what had settled.

**How it showed.** In the simulator. In front of a PostgreSQL, the last cache is dropped while one node hears no frames but keeps its lease. Another node's views are over 112 ms late.
That node stopped holding commits at once, although the first could still answer from the cache. So a pool could miss its own write.

**Cause.** Views that outlast their grace are reported done, and that raised the floor. `may_hide_commits` and the follower's announcer took the floor for settled.

**Fix.** The two are now `Cluster::floor()` and `Cluster::released()`, and nothing is called `settled()`. Those callers use the second. The floor of a node that has just joined is ahead too, so they had to change in any case.

The grace now raises only where reads start (`shown`). It used to stop a held read from going back, so on a node with late views every changed answer waited for the slowest node.

**Test.** `commits_are_held_for_the_last_cache_although_the_writers_views_are_late`, in `follow/src/freshness/mod.rs`, which failed before. The announcer needs a real PostgreSQL, and has none.
