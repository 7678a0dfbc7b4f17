# A cache scrambled `unnest` in a select list

**How it showed.** `ARRAY(SELECT lower(unnest(tags)))` gave the elements in another order with a cache, and other elements with a `LIMIT`.

**Cause.** A set that reads nothing of its own query's row is joined to it without `LATERAL`, and the planner kept the right side's order only for a
lateral join.

**Fix.** It also keeps it for any set that every left row is joined to, and whenever the left side is one row (`plan/src/translate.rs`, `join`).

**Test.** `sim/tests/sim/sameness.rs`, `a_set_in_a_select_list_keeps_its_order`.
