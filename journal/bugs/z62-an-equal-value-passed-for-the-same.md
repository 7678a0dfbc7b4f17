# A commit took an equal value for the one that it had read

**How it showed.** A `SERIALIZABLE` transaction read the interval `1 mon`, another made it `30 days`, and the first committed. So it was with `1.0` and `1.00`,
`0` and `-0`, `FOR UPDATE` and `RETURNING`. `SET ends = start + term` stored one date and claimed another, so that a `UNIQUE` took a duplicate.

**Cause.** Guards compared with `=`.

**Fix.** For a type that has such values they compare encodings, in the primary key too (`is_exactly` in `query/src/scalar.rs`).

**Test.** `crates/node/tests/isolation/locks.rs`: `a_value_that_is_only_spelled_anew_has_changed` and `a_unique_value_is_claimed_as_it_is_worked_out_at_the_commit`.
