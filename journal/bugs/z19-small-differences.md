# Rare statements differed from PostgreSQL

| How it showed | Cause | Fix |
| --- | --- | --- |
| `ADD CHECK (n > 0), ADD n int` got `42703`. | Only drops were taken out of their written order. | PostgreSQL's passes: drops, types, columns in their written order, the rest, foreign keys, validations. A new column's foreign key waits for that pass. |
| What a default set with `set_config` during a `COPY` took effect only with a later statement. | `COPY` left the requests waiting. | It applies them as it ends. |
| `COPY` into a table with no columns failed, and so did that table's import. | An empty line was one field too many. | It is a row. |
| The JSON path `{" 1"}` found nothing in an array. | The space was part of the number. | It is skipped. |
| A portal saw what was written between its `Bind` and its `Execute`. | It read at `Execute`. | If anything comes between the two, the query runs first and its outcome is kept (`gateway/src/wire/ahead.rs`). One that cannot run early is refused after its transaction has written to its tables. |
| `currval` and `lastval` answered for a sequence that another session had dropped and made again. | Each restart gives a sequence a new id, so it was recalled by its name. | The catalog notes its first id. |
| After `setval('s', 9)` the sequence showed 10, not yet called. | Only the next value was stored. | The same note has `is_called`. |
| A sequence took the type of the column that came to own it. | It looked like that of a `serial`. | `OWNED BY` records that it is a `bigint`. Nodes still reserve no more numbers than the column can spare. |
| `current_schema` was `public` under any path. | It was a constant. | It reads the path, except in a `CHECK`, a cache and the older rows of a new column. |
| `'^*'` was a pattern, and `a b.c` a setting. `'1-13'::interval` had the wrong code. `'public . s'` and `'tributary.public.s'` named nothing, nor did `oid::regclass IN ('a', 'b')`. | Each was read more laxly or strictly. | As in PostgreSQL. |
| After the first change of order, `ALTER x TYPE float8, ADD y float8 CHECK (y > x + x)` beside a foreign key was refused. | The column was added before the type changed. | The passes above. |
| `ADD n int, ALTER n TYPE bigint` was accepted, and so were drops of what the same statement adds. | They went early only if their subject was there already. | A command's kind alone decides its pass. |
| `nextval` of `'no.s'`, of `''` and of a table, and `'2020-13-02'::interval`, had the wrong codes. | One error stood for several. | As in PostgreSQL. |
| After the change to portals, one that was bound to 150 MB had each later `Bind` refused, and eight took the node's room for all results. | Rows that were read ahead had no bound but the node's. | What would pass the connection's 128 MiB is thrown away, and read again at `Execute`. |
| After the change to `current_schema`, it was `tributary` under the path `tributary, public`, so tools looked for their tables there. | The system's schema has the user's name. | It is skipped. |
| `SET x TO DEFAULT` had the tag `RESET`. | The tag followed the lack of a value. | It follows the statement (`setting_a_default_is_tagged_as_a_set`). |
| An interval with very many digits had the wrong code, or other microseconds in ISO 8601's form, or was read though it is too long for PostgreSQL. | Its fields were summed before any was checked, and read exactly. | Each is checked, ISO's are read as floats, and one of over 200 bytes is refused (`intervals_with_very_many_digits`). [The survey](../releases.md) found more such texts. |

**Cost.** A query that is bound and then left waiting runs even if it is never executed, and its rows are held until its portal closes. No cache serves
a query with `current_schema`. The note is one more entry among the catalog's texts, so no format changed.

**Test.** `crates/sim/tests/sim/answers.rs`: `rare_forms_are_read_as_in_postgresql`, `added_columns_keep_their_written_order`, and the six that follow it.
`crates/node/tests/sessions.rs` and `sessions/portals.rs`: `a_copy_sets_what_its_defaults_set_and_takes_rows_without_columns`, `a_portal_sees_no_write_that_follows_its_bind`,
`a_result_that_no_portal_may_hold_waits_for_its_execute`.

**Tried against it.** 6,500 random exchanges of `Bind`, `Execute` with and without a limit, `Flush`, `Sync`, `Close`, writes and savepoints, at each isolation
level, were compared with PostgreSQL message for message. They differed by the refusal above, and by [rows that `FOR UPDATE` skips](z19-portals-that-ran-late.md). A timeout of an early run is told at `Execute`, and a
cancellation at once. The ways in which tools ask for `current_schema` gave PostgreSQL's answers.

The rest was closed with [the names](z19-names-paths-and-last-values.md) and [the portals](z19-portals-that-ran-late.md).
