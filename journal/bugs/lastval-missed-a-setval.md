# `lastval` missed a `setval`

**How it showed.** After `nextval('s')` and `setval('s', 50)`, `lastval()` gave the number that had been drawn. PostgreSQL gives 50.

**Cause.** The session kept the last number, where PostgreSQL keeps the last sequence and answers with its `currval`.

**Fix.** The session keeps the sequence's name too, and a `setval` of that one replaces the number (`query/src/ambient.rs`).

**Test.** `crates/sim/tests/sim/effects.rs`, `lastval_follows_a_setval_of_the_sequence_that_was_last_drawn_from`.
