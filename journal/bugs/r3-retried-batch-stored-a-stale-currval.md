# A batch that was tried again stored the `currval` of its first attempt

**How it showed.** `INSERT … SELECT` and then `INSERT … VALUES (lastval())`, pipelined beside a rival, stored an id that no row had.
The session's own `lastval()` was wrong afterwards too.

**Cause.** `currval` and `lastval` were replayed from the statement's tape like `random()`, although they follow from the statement
before, which now used fewer numbers or more. A replayed `nextval` did not set them.

**Fix.** They are never taped. Each evaluation starts from the session as its statement found it, and every `nextval` sets them,
replayed or not (`query/src/ambient.rs`). Each attempt at a batch starts from the session as it was before the first.

**Test.** `crates/node/tests/isolation/told.rs`: `a_batch_that_is_tried_again_stores_the_ids_of_its_last_attempt`.

**Cost.** Each further attempt at a batch leaves a gap in its sequences.
