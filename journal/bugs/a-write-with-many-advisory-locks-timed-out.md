# A write with thousands of advisory locks timed out

**Found by** a review of what earlier fixes left open.

**How it showed.** `UPDATE … WHERE pg_try_advisory_xact_lock(id)` never ended over 5,000 rows.

**Cause.** Only a query that locks no rows could [guess](tx23-many-advisory-locks-timed-out.md), so a write was evaluated again for each lock.

**Fix.** Any statement guesses. While a guess is open, `Locking` takes no other lock, and the evaluation stops there.

**Test.** `a_write_takes_thousands_of_advisory_locks`, in `crates/tributary/tests/process/budgets.rs`.

**Cost.** None. Each lock still takes a round trip, and each wrong guess an evaluation.
