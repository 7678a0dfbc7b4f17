# A search judged the transaction's own row by a stale value

**How it showed.** Two transactions each took one from a count of 2, and then deleted the row if the count was 0. Both saw 1 and both
committed, under `SERIALIZABLE` too.

**Cause.** `n = n - 1` is computed again at the commit, so the transaction's copy of the row is provisional, and whoever reads it gets
a guard. A write with a plain filter threw those guards away, since its ops carry the filter. But a row that did not pass has no op.

**Fix.** Such a row is pinned whole, once, and is exact from then on (`fix_passed_over` in `query/src/write/draft.rs`). Keeping each
guard would have made a long transaction's commit grow with the square of its statements. Under `READ COMMITTED` the guard on the row's
lock already does this, now that it dates from the statement that took the lock.

**Test.** `crates/node/tests/isolation/told.rs`: `a_search_is_checked_for_the_own_rows_that_it_passed_over`.

**Cost.** Under `SERIALIZABLE`, `n = n + 1` no longer commutes with other writers once a later write has searched past that row.
