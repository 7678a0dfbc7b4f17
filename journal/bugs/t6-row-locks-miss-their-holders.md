# A row lock did not notice some of its holders

**How it showed.** A worker cleared a dirty flag and recomputed a total while another set the flag that was still set. Both committed,
under `REPEATABLE READ` too. A counter that went up and down, a key that was inserted as a lock, and a duplicate key that was seen
under `FOR UPDATE` went unnoticed as well.

**Cause.** `READ COMMITTED` compared values, and only some holders left a stamp. An insert took no lock, and a statement that failed
was not a read. An entry that changed no row had no position of its own, so the leader dated it before snapshots that had missed it.

**Fix.** The stamps are gone. A shard's leader remembers every lock, update, delete and move, and a transaction that has read under a
lock commits only if that row is undisturbed since the statement that locked it (`query/src/locks.rs`). `FOR UPDATE` leaves a mark, and
an inserted key fails if anyone has removed it. An entry that disturbs a row is visible even if it changes nothing. A statement that
failed or was rolled back counts as a read, and is run again with the others after a conflict (`query/src/transaction/repeat.rs`).

**Test.** `crates/node/tests/isolation/told.rs`: `a_holder_of_a_rows_lock_is_noticed_even_if_it_left_no_trace`,
`repeatable_read_notices_a_write_that_is_alone_in_changing_nothing`, `an_inserted_key_is_a_lock`,
`what_a_failed_or_undone_statement_showed_under_a_lock_is_checked`.

**Cost.** A write that changes nothing now makes an epoch. A new leader knows nothing, so a transaction that had read under a lock runs
again, or gets `40001` if it cannot. Shards' logs have two new kinds of expectation, which older versions cannot read.
