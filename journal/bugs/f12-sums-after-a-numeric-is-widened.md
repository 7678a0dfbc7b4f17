# Cached sums were wrong after a numeric was widened

**How it showed.** After `ALTER … TYPE numeric` from `numeric(8, 2)`, a cache gave 1.25 + 0.00123 = 2.48, for good.

**Cause.** Nothing is rewritten, so the copy and its caches were kept. But their plans rely on the modifier, for the scale of a
total and for each value having one spelling.

**Fix.** A change of any modifier but a `varchar`'s length makes a new copy, and so new plans and totals.

**Test.** `crates/tributary/tests/process/follow/migrations.rs`, `totals_are_right_after_a_numeric_is_widened`.

**Cost.** The table is copied again after such a change, as the guide already said.
