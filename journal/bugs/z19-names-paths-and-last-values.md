# Literals that named nothing broke a dump, and names were read otherwise than by PostgreSQL

| How it showed | Cause | Fix |
| --- | --- | --- |
| A definition's `regtype` or `regnamespace` literal could name nothing, and its dump did not load. | Only `regclass` was checked. | All three are (`sql/src/ddl/literals.rs`). |
| An enum could be dropped under `'mood'::regtype`, or under `'ok'::mood::text` in a view, a default, an index or a `CHECK`. | Only columns and parameters counted as uses. | The texts are bound again after the drop, which is refused or cascades. Types and schemas cannot be renamed. |
| A dump did not load with a literal that an earlier release had left, or that `check_function_bodies` had let in. Nor did it with a view that names itself, a default that names an index, or a name of this database or of the schema `tributary`. | PostgreSQL reads a literal as it loads. | The catalogs show it as `'name'::text::regclass`, which is what it means here, or without the database (`sql/src/ddl/shown.rs`). Nothing stored changes. |
| A `NOT NULL` that an earlier release had left half built was dumped, so older rows could fail the table's `COPY`. | The catalogs did not ask whether it was validated. | They do. |
| `SET search_path = 'public, x'` was two names, and `set_config` took a malformed list. | The names were joined without quotes, and split at every comma. | They are quoted, and read as identifiers. That path is still accepted, since it was. |
| `current_schemas` ignored the path. | `pg_dump` has its dump load under the answer, and texts are not qualified. | It follows the path, except for a session with that tool's settings: an empty path, and `synchronize_seqscans` off. |
| Names of three or more parts had the wrong codes. `DROP TABLE a.b.public.t` and `OWNED BY other.public.t.c` were carried out, `'x.public'` was a schema, and `'float(3)'::regtype` was `double precision`. | Each place read names by itself. | They share `schema/src/names.rs`, and the parser reads a type's rarer names. |
| `setval` to the last `bigint` was refused. | A sequence is stored by its next value. | The note of its restart says that it is spent. |

**Cost.** `system` now depends on `sql`. Showing a definition whose text has a word such as `regclass` binds it, and so does `DROP TYPE` for each that has the type's name.
`current_schemas` now asks about its session, so its query does not run ahead of its `Execute`. No format changed, but an earlier release would take a spent sequence to have one value left.

**Test.** `crates/sim/tests/sim/names.rs`: all of its tests. `crates/tributary/tests/process/dumps.rs`: `a_dump_loads_though_its_literals_name_nothing`.
`crates/system/src/tests.rs`: `a_half_built_not_null_is_not_shown`.

**Tried against it.** Paths, names, drops and spent sequences were compared with PostgreSQL, and the last were restarted and restored. These were found, and have the tests named.

- With 300 literals to replace, showing a view took more than an expression may, so `pg_dump` failed. One binding now finds them all, and the tries are bounded
  (`a_view_with_thousands_of_literals_is_shown_within_what_an_expression_may_take`).
- `current_schemas` ignored the path in an earlier release's view. It now reads it as it runs (`crates/query/tests/query/earlier.rs`).
- `to_regclass('"".t')` failed, where it had been null.
- Taking patterns that start with `***=` or `***:` **was undone**. An `INSERT` that had failed on one in a `CHECK` took effect when the new release replayed the log, and replicas
  that replay from different points would differ. They are still refused, now with `0A000` (`a_write_whose_pattern_says_how_it_is_to_be_read_still_fails`).
- A number in `SET search_path` was shown in quotes (`a_search_path_is_a_list_of_identifiers`).

**What that left.**

- The exception for `pg_dump`. Without it, every name in a text has to be qualified under an empty path. A prototype of 40 lines did that for relations, enums, sequences, foreign keys and literals,
  and the dumps that were tried loaded into both PostgreSQL and Tributary. **So a fix is possible, but it was not finished.** The prototype passed the path in a thread-local, and counted the name in `nextval` as a literal,
  which DDL also reads. It found those names by binding the text once for each, so one view with 1,500 of them took 9 s to dump. With the usual bound on that, or a text that no longer binds, a name would stay bare and the dump would not load.
  The binder would have to say where each literal is.
- With `check_function_bodies` off a literal may name nothing, since the dumps of earlier releases name what they make later. It no longer breaks a dump.
- A few [texts that an earlier release stored wrongly](stale-texts-were-still-dumped.md) are still dumped so.
- A view that an earlier release bound keeps `current_schema` as the constant `public`. Nothing tells that from any other constant.

**Since closed.** Definitions are [printed from what their names were bound to](../printed-definitions.md), for the reader's search path. So `pg_dump` is no exception,
and its dumps are qualified. A literal has to name something whatever `check_function_bodies` is: dumps have been in order since `bbb366f`, and `import` offers a default again once
what it names is there. The migration binds `current_schema` again. The tests are `the_catalogs_qualify_a_name_that_the_path_would_not_find` and
`a_literal_has_to_name_something_under_the_settings_of_a_dump_too`, in `crates/sim/tests/sim/names.rs`.
