# `ROLLBACK TO` undid a `setval` (qa3)

**Found by** an outside test of sequences beside locks.

**How it showed.** A transaction made or restarted a sequence, set a savepoint, called `setval` and `nextval`, and rolled back to the savepoint. The sequence gave the same numbers again.
PostgreSQL undoes a `setval` only with the statement that made, restarted or altered its sequence.

**Cause.** Such a `setval` is one of the migration's steps, and all steps since the savepoint were dropped.

**Fix.** The step records the definition that it found. If the sequence has that definition after the rollback, the step is taken again with the same new id, so later numbers count too. The sequence stays locked.

**Test.** `crates/node/tests/isolation/numbers.rs`, where PostgreSQL plays them too: `a_setval_outlasts_a_savepoint_if_its_sequence_does`,
`a_setval_goes_with_what_was_done_to_its_sequence_under_the_savepoint` and `nobody_draws_behind_a_setval_that_has_outlasted_its_savepoint`.
