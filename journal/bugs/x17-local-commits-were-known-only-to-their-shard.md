# A search missed a row that another session had committed with `synchronous_commit = local`

**How it showed.** With slow links at the sequencer, 3 of 5 `DELETE … WHERE usr = 7` answered `DELETE 0` after such a row had been acknowledged.

**Cause.** A `local` write was acknowledged when its shard had it, and a search asks only the sequencer what exists. For the same reason, a shard that lost most of
its disks could lose such a write unnoticed, and the side of a partition that lacked the sequencer could acknowledge one.

**Fix.** A `local` write is acknowledged once it is in an epoch that its node has. It still does not wait for the other nodes, unless they are
[far behind](x12-overload-made-results-stale.md). A session therefore no longer keeps commits that it has yet to see. Asking every shard's leader before each search was
rejected, since one lost shard would then stop all searches. The history check no longer excuses a `local` write on the minority side.

**Test.** `crates/sim/tests/sim/pools.rs`: `a_search_finds_the_row_of_a_local_commit`, `a_local_commit_is_not_acknowledged_while_only_its_shard_knows_of_it`.

**Cost.** A `local` write takes a round trip to the sequencer and one of its syncs more, which is most of what the setting saved. It waits out the sequencer's elections.
With no sequencer it ends in `40003` or `40001`, where for the first two seconds it used to succeed.
