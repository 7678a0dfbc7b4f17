# Input that PostgreSQL rejects was accepted

**How it showed.** `'2024-01-31'` was an interval of 2024 years, `+05:99` an offset, and `'2024-001-02'` a date. `setval` to 0 gave out the id 0.
A key that a foreign key needs could be dropped. `CASE` repeated its row for a set in an arm that was not taken, and `a++` was a regular expression.

**Cause.** Missing checks, one for each.

**Fix.** The parsers of dates, offsets and intervals reject these. A sequence stays on its side of zero, unless it was made to start on the other. Dropping a
key needs `CASCADE` if a foreign key would be left without one. `CASE` and `COALESCE` refuse a set, and a quantifier cannot follow another.

**Test.** `crates/sim/tests/sim/answers.rs`, `what_postgresql_rejects_is_rejected`.
