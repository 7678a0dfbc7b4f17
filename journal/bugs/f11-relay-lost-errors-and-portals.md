# The relay lost errors and portals

**How it showed.** After a `COPY` whose data was sent early, a failed write got no error. A portal was lost at a `Sync` in a
transaction, a client's statement named `tributary` was closed, a flushed `COMMIT` was not held, and a `CREATE CACHE` that was
rolled back was made later.

**Cause.** The relay assumed what common drivers do: that they wait to be asked for data, execute what they bind, and end a commit
with `Sync`. It noticed a rollback only if that left no transaction open.

**Fix.** Early ends of data are counted for each batch, and only a fatal error is ever kept back. In a transaction, a read is
relayed if its portal would outlive the batch, or if PostgreSQL has an unfinished one. Our statement's name has a control
character. A commit's tag is held as its `ReadyForQuery` is. The number of the last put-off edit is kept in a setting, which
PostgreSQL rolls back with it.

**Test.** `crates/tributary/tests/process/follow/relay.rs`: `early_copies_lasting_portals_and_any_names` and
`a_commit_that_is_only_flushed_is_held_too`. In `migrations.rs`, `a_cache_that_was_rolled_back_is_not_made_by_a_later_commit`.

**Cost.** In a transaction, reads that follow a relayed `Execute` with a row limit are relayed too, until one without a limit.
