# After `--accept-data-loss`, an index disagreed with its table

**How it showed.** A shard went back to before an `UPDATE`. A count through an index gave 0 where a scan gave 4, for good. So did a cache. A `UNIQUE` hid rows from
lookups, refused values that no row had, and let in values that one had.

**Cause.** Indexes and claims are stored on other shards than their rows, and those shards had not gone back.

**Fix.** Once a shard has written its loss off and made its lost splits again, its leader has every source filled again, every `UNIQUE` marked as not valid, and the caches planned
without them (`schema/src/loss.rs`, `shard/src/service/loss.rs`). The shard answers only at epochs from then on. A sequencer that is rebuilt under the flag does the same.
One node then deletes the claims that no row makes, writes the missing ones, and marks each constraint as valid again (`gateway/src/claims.rs`). If rows of different times
now share a value, the constraint stays not valid. One of them has the claim, and [passes it on](duplicated-value-was-freed.md). Foreign keys are not checked again: no read relies on one.

At first writes went on meanwhile. On five real nodes, 17 of 300 duplicates were let in just after the restart, and `ON CONFLICT (email)` got `42P10`. Now a shard takes no write
until its loss is noted, and a statement that reads, takes or refers to a claim gets `40001` until the claims are mended. So does a write that was on its way (`epoch/src/revocations.rs`).

**Test.** `crates/sim/tests/sim/leftovers.rs`: `an_index_agrees_with_its_table`, `a_unique_constraint_agrees_with_its_table` and
`rows_that_now_break_a_unique_constraint_are_all_found_and_no_more_are_let_in`. Also
`everything_agrees_with_the_tables_after_a_loss_under_load`, `no_write_is_judged_by_claims_that_have_yet_to_be_mended` and `claims_are_mended_whatever_ddl_runs_meanwhile`.
`an_index_has_none_of_the_rows_that_a_parent_gives_up` passes without the fix too, so no test shows that the note must wait for lost splits.

**Cost.** After a loss, all caches and indexes are built again, and writes that need a `UNIQUE` are refused until every one has been mended, which reads their tables and claims.
`ON CONFLICT` cannot name one that stays not valid. A cluster that accepted a loss under an earlier version goes through this once when it starts, if a shard wrote that loss off. `cad0be8` kept no such record, so [every upgrade now does the same](an-upgrade-kept-what-a-loss-had-left-wrong.md). The notes are entries of an existing map, so no format changes.
