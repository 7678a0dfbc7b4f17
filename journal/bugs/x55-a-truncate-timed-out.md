# Naming its keys made a `TRUNCATE` time out

**How it showed.** Three nodes, in a debug build on a busy machine. `TRUNCATE` of 300,000 rows under 30 caches held up the shard's other writes for 3.6 s. With 60 caches it ended in `40003` after 5 s, and so
did another table's write. So did one of 2,200,000 rows on eight shards, under six caches. Before [it named its keys](x55-a-truncate-took-a-caches-keys.md), the first took 0.01 s.

**Cause.** The bound was on the bytes that one shard reads. But each source goes through all those rows again, and a node applies the `TRUNCATE` for each of its shards.

**Fix.** All sources together get as many steps as making those bytes costs, which is enough for about three. The others lapse. And a shard with less than a quarter of the hashes gets
a smaller bound, so that all shards together read at most 128 MiB (`shard/src/machine/untold.rs`). The 30 caches now take 0.5 s, and the 2,200,000 rows 1.6 s.

**Test.** `crates/shard/tests/machine/bounds.rs`: `a_truncation_goes_through_its_rows_only_for_a_few_sources` and `many_shards_together_read_no_more_of_a_truncated_table_than_a_few`.

**Attacked.** It was read for replicas that could stop at different points, as after a split or a restart. None was found. [A new index](x55-a-new-index-was-a-caches-broken-one.md) could be refused.

**Cost.** More truncations take a cache's keys, as all large ones used to. A table past the bound is still read up to it in vain. Other writes waited for all of those 1.6 s, and reads of the table's caches for up to 1.3 s.
