# A `regclass` literal kept a renamed table's old name

**How it showed.** After `ALTER TABLE old RENAME TO new`, a view or a default with `'old'::regclass` failed with `42P01`, or meant the next table of that name. A dump did not load. Without any rename, a dump could create the view or the default before the table that it names.

**Cause.** PostgreSQL reads such a literal once, as an oid. Here it is a name that is looked up at each use, and `pg_depend` knew nothing of it.

**Fix.** Renaming a table or an index rewrites these literals, in the text and in what was bound (`sql/src/ddl/literals.rs`). `'old'::text::regclass` stays, as in PostgreSQL. `pg_depend` lists what they name. No stored form changed.

**Still open.** `DROP` does not count a literal as a dependency (z18). And the two spellings are bound alike, so a definition that has both for one table follows the rename with both, though its text does not.

**Test.** `crates/sim/tests/sim/answers.rs`: `a_regclass_literal_follows_a_rename`. `crates/tributary/tests/process/dumps.rs`: `a_dump_loads_and_means_what_its_source_does`.
