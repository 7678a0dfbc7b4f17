# A session forgot its settings' names, and recalled dropped sequences

**How it showed.** After `SET LOCAL app.tenant`, a later transaction's `current_setting` failed or gave null, where PostgreSQL gives the empty string.
`lastval()` gave a dropped sequence's number, and `currval` gave it for a new sequence of that name.

**Cause.** A setting's name went with its value. A sequence is recalled by its name, since `setval` changes its id.

**Fix.** A name stays known, and empty, for the session (up to 256 of them). `lastval` needs its sequence to exist, and a new sequence has nothing to do with a dropped one of its name (z19).

**Test.** `crates/sim/tests/sim/answers.rs` and `effects.rs`: `a_setting_of_the_application_is_empty_after_its_transaction`, `a_session_recalls_no_number_of_a_sequence_that_was_dropped`.
