# A copy that did not wait for a lone rename to return missed acknowledged rows

**How it showed.** One connection renamed a table. Another saw the new name at once and copied the rows. Writes to the
old name were still on their way from a slow node, were acknowledged, and were not in the copy. And beside a lost shard,
the [wait that a lone change had gained](t1-commit-across-a-migration.md) made each `ADD COLUMN` take 15 s.

**Cause.** A shard takes writes for the old definition until it has logged the new one. Only the statement that made
the change waited for that, and it waited even for shards that could take no write.

**Fix.** A write that searches a table waits too, once on each node for each mark in `Catalog::rewritten`
(`Shards::fence_changes`). `REPEATABLE READ` does so before its snapshot, and gets `40001` if that is too old. Neither
wait includes a shard without a majority; everything is fenced again when it returns.

**Test.** `crates/node/tests/migrations/meanwhile.rs`:
`a_copy_that_does_not_wait_for_a_lone_rename_to_return_misses_no_row` and
`a_lost_shard_holds_up_no_lone_change_of_columns_and_no_search_of_other_shards`.

**Cost.** A node's first searching write after a table has changed takes two round trips to every shard. Under
`REPEATABLE READ`, a write that searches a table which has changed since the snapshot gets `40001`.
