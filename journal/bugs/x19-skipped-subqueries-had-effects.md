# A subquery that should have been skipped moved a sequence

**How it showed.** `id > 5 AND (SELECT setval('s', 1)) > 0` rewound the sequence when no id was over 5. `coalesce((SELECT 1), (SELECT nextval('s')))`
drew a number, which was the last part of q12.

**Cause.** A subquery is joined to its query's rows before the expression is evaluated. Only `setval` and `set_config` under `CASE` and `COALESCE` were looked for, and refused.

**Fix.** Under `AND`, `OR`, `CASE` and `COALESCE`, a subquery with an effect gets a `LIMIT` that is 0 where the earlier operands have
decided (`sql/src/bind/subquery.rs`). What was refused is now answered.

**Test.** `crates/sim/tests/sim/effects.rs`, `a_subquery_that_is_skipped_has_no_effect`.

**Cost.** The earlier operands are evaluated twice, so the statement is refused with `0A000` if one of them is volatile.

**Siblings.** The upper bound of `BETWEEN` and the argument of an aggregate with `FILTER` were missed, and are now treated alike. A later item of an `IN` list,
a later field of a row comparison and the select list of `EXISTS` are [refused](a-subquery-was-seen-to-run-early.md).
