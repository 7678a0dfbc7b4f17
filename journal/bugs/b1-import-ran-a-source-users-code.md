# The import ran functions that a user of the source had planted

**How it showed.** A role that could create in the imported schema defined `quote_ident(name)`. The import made it a superuser,
and dropped a table of the cluster on its word.

**Cause.** Catalog queries were parsed with the imported schema on the search path. Rows were also read by queries, whose planning
runs the immutable functions of indexes and partition keys.

**Fix.** Every statement is parsed with `search_path = pg_catalog`. Those that print definitions are declared as cursors, and the
schema is put on the path only for the fetch. Tables and partitions are copied by name. A query is used, for pieces or generated
columns, only where no index or statistics object uses a function of a role with fewer rights. Views are refused in a table's
place, on servers that have `restrict_nonsystem_relation_kind`.

**Test.** `crates/tributary/tests/process/transfer.rs`, `an_import_runs_nothing_that_a_user_of_the_source_has_defined`.

**Cost.** A large table is copied in one piece if it has such an index, or if a role with fewer rights owns it or its schema. With
such an index and a generated column it is left out, and the report says which role can import it. Other roles' tables with
generated columns are locked against new indexes, and so against vacuum, until the import ends.
That lock needs `UPDATE` and a primary. Without it, such a table is [left out](x16-import-ran-an-index-made-meanwhile.md).
