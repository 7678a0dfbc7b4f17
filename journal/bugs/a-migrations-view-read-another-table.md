# A migration's view read whichever table had the name at its commit

**How it showed.** A transaction ran `CREATE VIEW v AS SELECT name FROM u`. Another renamed `u`, and gave its name to a
second table. The first committed, and its view read the second. Columns, views and sequences went likewise.

**Cause.** A migration's statements are [applied again by name](a-migration-dropped-what-took-a-name.md), and a view
locks nothing.

**Fix.** The tables, columns, views and sequences that a new view reads have to be the same ones each time (`inputs` in
`session/migration.rs`). Otherwise the migration gets `40001`.

**Test.** `crates/node/tests/migrations/meanwhile.rs`: `a_migrations_view_reads_nothing_that_took_a_name_meanwhile`.

**Cost.** Such a migration has to be run again. PostgreSQL has the other's DDL wait instead.
