# A statement that gave way dropped its advisory lock (pr4)

**Found by** a check of clients' records against the promises.

**How it showed.** `DELETE … WHERE pg_try_advisory_xact_lock(id)` succeeded after a deadlock in its cascade, and another session took the same lock at once.

**Cause.** The fix for [tx24](tx24-deletes-deadlocked-through-cascades.md) frees a statement's locks and starts it again. The second run reuses the answers of its calls, and so did not ask for that lock.

**Fix.** Giving way keeps advisory locks (`Locker::give_way_to`). The other places that free a statement's locks go back only to a point after its calls.

**Test.** `a_statement_that_gives_way_in_a_cascade_keeps_its_advisory_lock`, in `crates/node/tests/isolation/advisory.rs`. It failed before.

**Cost.** A deadlock through the advisory lock itself now ends in `40P01`.
