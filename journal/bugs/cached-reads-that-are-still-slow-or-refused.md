# Cached reads that are still slow or refused

These are open. Their code was read, but **no fix was built**. pr3 has a script, and the cheap key and the parked result are expected failures in the simulator's `residence.rs`.

**A key with the clock is refused beside a lost shard (pr3).** An outside test of lost shards found it. The time moves into the next span, which is another key, and its fill is refused.
The span before would do only if every bound is a lower one, and a `Bound` does not say which it is. No right answer exists otherwise.

**A cheap key that a busy node had not kept is refused beside a lost shard.** No node has its answer. Keeping each key from its first read is `--thrift never`, and even that evicts.

**[A result that had put off a change](nb7-changes-that-were-put-off-needed-a-lost-shard.md) is refused** if that change needs a lookup on a shard that has since been lost. Its old answer lacks an acknowledged write.

**Readers of a parked result can wait half a second.** The write has been acknowledged, so the old version may not be shown. The alternative is that all writes wait for every result, which `view/src/maintain/credit.rs` rations.

**[A very large write takes a cache's keys](x50-a-write-that-stored-too-much-took-a-caches-keys.md)** if its source is also a table's index. Letting that go untold too changes how a log is applied, and so needs a new version of the rules.
It has no test. Lowering `naming.derived` in the simulator did not show it, so it seems to take a write of the real size.

**[Large new results pass the budget](ca6-results-grew-past-their-limits.md).** Still to try: call `reserve` only for the newcomers of a step that together pass a sixty-fourth of the budget, and decline those that do not fit.

**[A cache that meets a huge row](ca2-one-long-row-kept-a-cache-building.md) is built again every 3 s.** Still to try, with no new format: a replica remembers the row at which its backfill lapsed, and `renew_lapsed` first derives that row alone.
`CREATE CACHE` counts on three builds, so it would have to learn of the row in another way.
