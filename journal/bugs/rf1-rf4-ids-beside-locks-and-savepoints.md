# Four faults of ids beside locks and savepoints (rf1 to rf4)

**Found by** a test of the fixes for qa3 to qa5. All but rf3 came with those. The tests are in `crates/node/tests/isolation/numbers.rs`. No stored format has changed.

## A long lone `COPY` got `40001` (rf2)

**How it showed.** Above `READ COMMITTED`, a `COPY` into a `serial` table that lasted over five seconds failed, if a shard changed leader or a `LOCK TABLE` timed out behind it.

**Cause.** Either counts the table as [reopened](qa5-an-insert-drew-its-id-outside-the-tables-lock.md), although the `COPY` had kept its lock. Its write was held, and its rows went to the transaction, whose snapshot was too old.

**Fix.** After a held write, a transaction's writes prove its locks of tables. So the `COPY` sends its rows once more, with that proof in place of the epoch of its draws.

**Cost.** One that meets a locked row is sent twice before it goes to the transaction. There it can still get `40001`, as before those fixes.

**Test.** `a_long_copy_that_has_kept_its_table_needs_no_snapshot`.

## A rollback kept the wrong `setval` (rf4), or undid the wrong one (rf3)

**How it showed.** A `setval` outlasted the rollback of an `ALTER SEQUENCE` that restated a value, and went with that of an `OWNED BY`. PostgreSQL does the opposite. Either way, numbers repeated.

**Cause.** Whether a transaction had redefined a sequence was judged by values. A restatement changes none, and a new owner declares the type `bigint`.

**Fix.** A step notes that it is an `ALTER SEQUENCE` with any option but `OWNED BY`. The count of those is part of the definition that a `setval` finds, and the declared type is not.

**Tests.** `a_setval_goes_with_an_alter_that_changed_nothing` and `a_setval_outlasts_a_new_owner`. PostgreSQL plays both too.

## An id was skipped after a `LOCK TABLE` had timed out (rf1)

**How it showed.** With a lock that timed out before each, inserts got the ids 1, 3, 5, 6 and 8.

**Cause.** The lock had been granted on the shards that were free. Giving those back reopened the table there, but started no epoch, so the next insert's draw seemed older than the lock.

**Fix.** Giving back part of a table starts an epoch, as giving back all of it does.

**Cost.** If the database has a sequence, a strong lock that finds its table busy waits for one more epoch, and so does the end of one that gave up. Each wait is at most a second.
An insert that runs before that epoch has come may still skip an id.

**Test.** `an_insert_after_a_lock_that_was_given_up_skips_no_id`.
