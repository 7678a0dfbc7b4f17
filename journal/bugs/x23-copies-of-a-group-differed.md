# A `WITH` query that was named twice grouped equal values two ways

**How it showed.** One mention showed a group as `1.0` and the other as `1.00`, so that its one row passed both `v::text = '1.00'` and its opposite.

**Cause.** Each copy was planned by itself. It met its rows in another order, or had a condition on its key moved below the grouping.

**Fix.** Copies of a grouping share one evaluation if what it shows can depend on that order: a key, `min` or `max` that may have several
spellings, a sum of floats, or a list with no `ORDER BY` (`query/src/plan/copies.rs`). With a cache, a `min` or `max` that is read from an
ordered source now takes the spelling that one in memory does (`plan/src/summarise.rs`).

**Test.** `crates/sim/tests/sim/answers.rs`, `copies_of_a_group_show_one_spelling`, and `copies_of_a_min_or_max_take_the_same_spelling` in `sameness.rs`.

**Cost.** Without a cache, such a grouping is computed whole and held in the statement's memory, whichever of its keys are wanted.
A new cache's source for the `min` or `max` of a float, an interval or a `numeric` with no scale has longer keys. Existing caches keep their plans.
