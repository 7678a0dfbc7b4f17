# Widening a foreign key's `real` column left orphans

**How it showed.** An `int` child of 16777217 had the `real` parent 16777216. After the parent's column became `float8`, the child was an
orphan under a valid key. A child's column that became `float8` accepted 0.1 for the `real` parent 0.1. PostgreSQL gives `23503` for both.

**Cause.** A change of type did not look at foreign keys. Every other change that is accepted keeps which values match, but a `real` matches by rounding.

**Fix.** It is refused with `0A000` and a hint to drop the key and add it again (`sql/src/ddl/foreign.rs`, `check_retyped_key`).

**Test.** `crates/sim/tests/sim/foreign_keys.rs`, `a_new_type_does_not_change_which_parent_a_child_has`.
