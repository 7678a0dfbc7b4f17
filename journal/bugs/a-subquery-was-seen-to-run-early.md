# A subquery was seen to run before what was written ahead of it

**How it showed.** `SELECT nextval('s'), (SELECT nextval('s'))` gave 2 and 1. `current_setting('a.c', true)` saw the `set_config` of a later subquery.
`n IN (n, (SELECT setval('s', 50)))` set the sequence, as did a later field of a row comparison, the select list of `EXISTS`, and `NULL + (…)`.
Once a `setval` outlasted its statement's failure, `SELECT 1 / 0 …, (SELECT setval('s', 1))` wound back a sequence that PostgreSQL leaves alone.

**Cause.** A subquery is joined to its query's rows before any expression is evaluated, and one that reads the row runs for many rows at once.

**Fix.** `sql/src/bind/effects.rs` refuses with `0A000` a subquery with an effect that PostgreSQL's plan may skip, and a subquery that would overtake a call
about the same sequence or setting, if either changes it. Calls about different ones, and `setval('s', (SELECT max(id) …))`, work as before.
A failed statement keeps no `setval` if it has one in a subquery (`gateway/src/session/ddl.rs`).
At first a sequence that `pg_get_serial_sequence` named was taken for any other, which refused a child's insert that read its parent's new id in a subquery.

**Test.** `crates/sim/tests/sim/effects.rs`: `a_subquery_may_read_the_serial_of_another_table`, `a_subquery_is_not_seen_to_run_before_what_is_written_earlier`, `a_subquery_that_is_skipped_has_no_effect`.

**Cost.** Some statements that were answered rightly are refused too. A failed statement can still lack a `setval` that PostgreSQL would have kept (x60).
Both were [later mended for select lists](x60-a-select-list-ran-its-subqueries-early.md), and x60 [for the other clauses](x60-a-setval-outside-a-select-list-was-lost.md).
