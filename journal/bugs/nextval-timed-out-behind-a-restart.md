# `nextval` timed out behind an uncommitted restart

**Found by** a review of what earlier fixes left open.

**How it showed.** It got `40001` after 5 s, though the default timeout is not for waits for locks.

**Cause.** Only a statement that locks rows had a copy of the deadline that a wait could put off.

**Fix.** Every statement now runs under [one deadline and one canceller](hi5-setval-ignored-its-timeout.md).

**Test.** `the_default_timeout_spares_a_wait_for_a_restarted_sequence`, in `crates/node/tests/sessions/deadlines.rs`.

**Cost.** None. A test that relied on that timeout now sets one.
