# What only an unused `WITH` query of a view reads could be dropped

**How it showed.** After `CREATE VIEW w AS WITH unused AS (TABLE u) SELECT 1`, `DROP TABLE u` succeeded. The view went on working, but its dump did not load.
So it was with a column, a sequence, and a view that went in a cascade.

**Cause.** Drops looked only at the bound view, which lacks such a query.

**First fix.** A drop also binds the text of each view that has the word `with` (`crates/sql/src/ddl/unused.rs`), and fails with `2BP01`, or under `CASCADE` drops the view and its readers.
A stale text holds nothing if the queries that are read now lead to other tables. Old logs are not affected: a gateway applies DDL once, and what is logged is the catalog.

A view was also reworded only for the first changed table that its text seemed to name, as `with` seems to name `t`. A cascade can change several, so each is now tried.
And `pg_depend` lacked the primary key that such a query groups by, and the sequences and literals in it, so the view could be dumped before them.

**Test.** In `crates/system/src/tests.rs`: `what_only_an_unused_with_query_reads_is_dropped_with_its_view_or_not_at_all`, `an_unused_with_query_holds_nothing_that_it_does_not_need`,
`a_view_depends_on_a_table_that_only_an_unused_with_query_reads` and `a_view_is_reworded_though_a_cascade_changes_a_table_that_it_only_seems_to_name`.

**What that left.** A column could be dropped if such a query has it only by a `*`, or if the view has been reworded for its table: neither tells what the view first read.
So can a column or sequence if the `WITH` is in a `LATERAL` subquery or that of an expression, where `pg_depend` too knows only of its tables and views. A reworded text has `NULL` for the column, and loads unless its type mattered.

Two drops that PostgreSQL allows now get `2BP01`, or under `CASCADE` take the view. One is of a sequence that such a query names only as text, as in `nextval('q'::text)`, which any other query of a view holds too.
The other is of a table that has taken the name of one that only such a query reads, if an earlier release renamed that one: the text is all that is left to go by. Drop the view and make it again.

**Second fix.** The binder [records each name as it resolves it](../printed-definitions.md), wherever it stands, and a drop looks only at that record. `nextval('q'::text)` in a view or a default is looked up
each time. The migration takes unused queries out of older texts, since nothing can show what their names meant. `a_view_holds_all_that_it_names_and_nothing_else`, in the tests of `sql`, has the cases.
