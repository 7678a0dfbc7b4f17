# A wide or slow `UPDATE` never finished

**How it showed.** After [t4](t4-write-skipped-rows-that-moved.md) was fixed, an update of 20,000 rows that had taken 0.6 s timed out
beside a stream of `DELETE … USING`. So did one whose search took 14 s, if a row's key had ever moved or its shard had changed leader.

**Cause.** A shard took every swap of a row for nothing as a move, but a delete is sent that way too if it has a join or a subquery, or
runs under `REPEATABLE READ`. And the search's epoch was looked up in the shards' logs only after the search. A node forgets that in
ten seconds, and then every move counted as later.

**Fix.** A move has an op of its own, `Verb::Vacate`. The epoch is looked up before the search (`Cut::before` in `query/src/locks.rs`).

**Test.** `crates/node/tests/isolation/told.rs`: `a_row_that_is_deleted_in_any_way_does_not_count_as_moved`,
`a_search_may_take_longer_than_its_node_remembers_epochs`.

**Cost.** Shards' logs have a new kind of op, which older versions cannot read.
