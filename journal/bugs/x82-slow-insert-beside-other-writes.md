# A slow `INSERT` got `40001` beside other writes

**How it showed.** An `INSERT` that computed for over five seconds, in a transaction or with `ON CONFLICT`, was told that its epoch was older than the shards remember,
though only other tables were written. A retry failed alike.

**Cause.** It looks for duplicates at the statement's epoch. All keys share undo's 2,048 slots, and a lookup failed if any item of its slot was gone, whatever that item's table.

**Fix.** A lookup fails only if undo of its own table is gone, as a scan already did (`shard/src/machine/undo.rs`). And an `INSERT` that reads no table and has no snapshot looks
for duplicates and parents at the newest epoch once its own is too old (`Later`, in `query/src/tables/stored.rs`). PostgreSQL too takes those as they are by then, and the ops check each again.
At first that missed a batch, such as two statements in one message, which still failed if the insert's own table was written. Its later statements now read at the newer epoch too.
A statement that reads a table is still limited to about five seconds while a table that it looks into is being written.

**Test.** `a_lookup_outlives_the_undo_of_other_tables_only` in `crates/shard/tests/machine/stories.rs`, and
`an_insert_that_outlasts_its_epoch_finds_conflicts_as_they_are_by_then` and `a_batch_goes_on_at_the_epoch_that_its_slow_insert_has_moved_to` in `crates/query/tests/query/slow.rs`.
