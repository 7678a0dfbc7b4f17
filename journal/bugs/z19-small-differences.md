# Rare statements differed from PostgreSQL

| How it showed | Cause | Fix |
| --- | --- | --- |
| `ADD CHECK (n > 0), ADD n int` got `42703`. | Only drops were taken out of their written order. | Columns are added next, in their written order. If one of them has a foreign key, all stay where they are written. |
| What a default set with `set_config` during a `COPY` took effect only with a later statement. | `COPY` left the requests waiting. | It applies them as it ends. |
| `COPY` into a table with no columns failed, and so did that table's import. | An empty line was one field too many. | It is a row. |
| The JSON path `{" 1"}` found nothing in an array. | The space was part of the number. | It is skipped. |

**Test.** `crates/sim/tests/sim/answers.rs`: `rare_forms_are_read_as_in_postgresql`, `added_columns_keep_their_written_order`. `crates/node/tests/sessions.rs`:
`a_copy_sets_what_its_defaults_set_and_takes_rows_without_columns`.

**Still open.** The cases in `tests/known/z19_small_differences.py`. A portal's snapshot would have to be taken at `Bind`, together
with a mark in its transaction's own writes, and `setval`'s `is_called` would have to be stored.
