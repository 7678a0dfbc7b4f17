# A batch went on under the old catalog after a migration (pr1)

**Found by** a check of clients' records against the promises.

**How it showed.** A batch's first write waited for a row that a migration had updated. Its second then copied a column that the migration had dropped, and was acknowledged.

**Cause.** The catalog was checked only for the first statement, and after a wait for a table. A row's lock raises the epoch too.

**Fix.** Every statement of a batch that reads is checked (`query/src/alone/waiting.rs`). The batch is then bound again and starts afresh.

**Test.** `a_batch_that_waited_for_a_migrations_row_goes_on_under_its_catalog`, in `crates/node/tests/isolation/lone.rs`. It failed before.

**Cost.** Unrelated DDL makes such a batch start again too.
