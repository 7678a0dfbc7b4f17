# A `regclass` literal kept a renamed table's old name

**How it showed.** After `ALTER TABLE old RENAME TO new`, a view or a default with `'old'::regclass` failed with `42P01`, or meant the next table of that name. A dump did not load. Without any rename, a dump could create the view or the default before the table that it names.

**Cause.** PostgreSQL reads such a literal once, as an oid. Here it is a name that is looked up at each use, and `pg_depend` knew nothing of it.

**Fix.** Renaming a table or an index rewrites these literals, in the text and in what was bound (`sql/src/ddl/literals.rs`). `'old'::text::regclass` stays, as in PostgreSQL. `pg_depend` lists what they name. No stored form changed.

**What that left.** `DROP` did not count a literal as a dependency, so the view or the default then failed, and so did loading a dump. And the two spellings are bound alike, so a definition with both followed a rename with both.

**Second fix.** After each drop, the texts that are left are bound again, and one whose literal names what has gone refuses the drop, or goes with `CASCADE`. That covers indexes, sequences and views, also those that go with a table, a column or a constraint. A rename binds the edited text, and changes only the stored lookups that have the new name there. Both work from the texts, so they hold for definitions of earlier releases, and for an index's expressions. A view also depends on a sequence that it reads, and `pg_depend` lists a view's sequences.

**Third fix.** A literal could still name what had never existed, and the dump then did not load either. A new view, default or index is now refused for that, as in
PostgreSQL. The dumps of earlier releases name what they make later, and so does `import`. Every dump turns `check_function_bodies` off, and now `import` does, so that setting skips
the check. `restore` runs no DDL. Definitions that are stored already are left alone: see [how they are dumped](z19-names-paths-and-last-values.md).

**Tried against it.** Drops of tables, columns, sequences and views beside such literals, and beside `'t'::text::regclass` and `to_regclass`, were compared with PostgreSQL. None was refused
that it allows.

**Cost.** A drop or a rename binds each definition whose text has the word `regclass`.

**Test.** `crates/sim/tests/sim/answers.rs`: `a_regclass_literal_follows_a_rename`, `only_the_literal_follows_where_a_definition_has_both_spellings`, `a_regclass_literal_depends_on_what_it_names`, `a_regclass_literal_has_to_name_something`. `crates/tributary/tests/process/dumps.rs`: `a_dump_loads_and_means_what_its_source_does`, `an_import_keeps_a_default_that_names_a_view`.
