# A migration of two transactions waited for itself

**How it showed.** `BEGIN; CREATE CACHE …; COMMIT; BEGIN; ALTER TABLE …`, sent as one text or pipeline, hung for ever with its
locks.

**Cause.** The cache was waited for when the reply with the `COMMIT` ended. Its copy waits for every transaction that has written,
and the session's second one had.

**Fix.** A cache is not waited for while the session has a transaction open, and no batch is pipelined behind a commit that has
caches to make.

**Test.** `crates/tributary/tests/process/follow/harmless.rs`, `a_session_does_not_wait_for_a_copy_that_waits_for_the_session`.
