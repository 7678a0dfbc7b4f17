# `nextval`, `setval` and `set_config` were skipped, or called needlessly

**How it showed.** `SELECT count(*) FROM (SELECT setval(...)) x` changed nothing. `ON CONFLICT DO UPDATE SET v = nextval(...)` drew a number
with no conflict, so `lastval()` was not the new row's id. `currval` above a subquery was its batch's last number, `current_setting` did not see its own statement's
`set_config`, and `sum(random())` twice was one sum.

**Cause.** The planner, the direct write and the batching executor all took these calls for pure values.

**Fix.** A column with an effect is always computed, and no filter moves into a `WITH` query that has one. An assignment with an effect is made only
once its row is known, and only in the branch that is taken. A query that can see its own effects goes a row at a time. Volatile aggregates
are apart, unless `ORDER BY` repeats one. `currval` or `lastval` in the `RETURNING` of several new rows that draw numbers is refused with `0A000`.
So is `setval` or `set_config` in a subquery that `CASE` or `COALESCE` may skip, which ran all the same and could rewind a sequence.
That includes each `WHEN` after the first, which was at first overlooked.

**Test.** `crates/sim/tests/sim/answers.rs` and `effects.rs`: `a_call_with_an_effect_is_made_though_its_value_is_not_read`, `a_sequence_moves_only_where_its_call_is_reached`,
`an_effect_shows_to_what_is_evaluated_next` and `volatile_aggregates_are_apart_unless_one_is_sorted_by`.

**Cost.** An `UPDATE` by key or an upsert that assigns a `nextval` now reads its row first, and may have to try again.
