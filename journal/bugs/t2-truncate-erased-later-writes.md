# `TRUNCATE` in a transaction erased writes that were acknowledged after it

**How it showed.** One transaction ran `TRUNCATE` and rebuilt a summary. Another wrote to the table meanwhile and was
acknowledged. The first committed, and the write was gone.

**Cause.** `TRUNCATE` was buffered as a delete of everything, which ran at the commit and had neither a guard nor a
lock.

**Fix.** In a transaction it takes the table's lease, as `LOCK TABLE` does, so other writers wait. So does a batch that
both truncates and searches. A lone `TRUNCATE` is still one write. The tables that refill it are not locked.

**Test.** `crates/node/tests/migrations/meanwhile.rs`: `a_truncate_erases_no_write_that_was_acknowledged_after_it`.
`crates/node/tests/isolation/stories.rs`: `a_batch_that_truncates_and_searches_locks_the_table`.

**Cost.** Such a transaction changes the catalog twice and hears from every shard once. Others' writes to the table wait
for it, and those that were buffered earlier get `40001`.
