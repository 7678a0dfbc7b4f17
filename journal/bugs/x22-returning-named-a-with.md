# A subquery in `RETURNING` that named the statement's `WITH` got `42P01`

**How it showed.** `WITH w AS (…) INSERT … RETURNING (SELECT n FROM w)` said that there is no `w`. So did `ON CONFLICT`.

**Cause.** These clauses take no subquery, but it was bound before it was refused, where `w` is out of scope.

**Fix.** It is refused with `0A000` first.

**Test.** `crates/sim/tests/sim/answers.rs`, `a_subquery_is_refused_for_its_place_before_its_names_are_looked_up`.
