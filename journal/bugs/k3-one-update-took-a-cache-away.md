# One `UPDATE` took all of a cache's keys away

**How it showed.** A cache had each board's newest comments, pinned threads first. Pinning a thread of 50,000 comments made the other boards'
resident keys run uncached for 21 s, and 60 of their reads timed out.

**Cause.** The planner stored the comments in an order that read their thread. One thread's change then moved all of its comments, which was
too much for one log entry. So the source lapsed, and the cache was built again under a new id.

**Fix.** Only rows whose primary keys are equally long are stored joined, so a changed row changes one entry (`plan/src/arrange.rs`). An order that reads a
parent and its children is made in memory, from a window of each parent's children (`plan/src/children.rs`). Older caches are planned again at the first start.
The same readers now wait 12 ms at most, and none is refused.

A write that stores hundreds of megabytes on one shard [now seldom evicts](x50-a-write-that-stored-too-much-took-a-caches-keys.md) keys that nothing touched.
An index that lags past what is kept [no longer does](x50-a-lagging-index-took-its-caches-keys.md).

**Test.** `crates/sim/tests/sim/sweeps.rs`, `a_change_to_a_row_that_orders_many_leaves_other_keys_resident`. The plan is `pinned_first` in `crates/plan/tests/plans.sql`.

**Cost.** A miss of such a cache read about `LIMIT` rows. It now reads that many for each of the key's parents, or all of the key's children if it does not find
them by way of their parents. A key with millions of those is then over the limit of a miss, and is answered uncached.
