# On PostgreSQL 18, a cache stopped a table's updates

**How it showed.** After `CREATE CACHE` on a table with a generated column and `REPLICA IDENTITY FULL`, every `UPDATE` failed with
`42P10`.

**Cause.** From 18, PostgreSQL refuses to change a published table whose replica identity has a generated column that is not
published.

**Fix.** That is an obstacle there, so the table is not published, or is taken out, and its queries are relayed.

**Test.** `crates/tributary/tests/process/follow/harmless.rs`, `a_cache_does_not_stop_updates_of_a_table_with_a_generated_column`.
It can fail only on 18 or later: put its `pg_config` first on the path.

On any release, `follow/tampered.rs`, `a_table_that_version_18_could_not_update_is_not_published`, lowers the version in the survey.
