# A lone `DROP TABLE IF EXISTS` got `40001` beside other DDL (fc5)

**Found by** a test of the fix for co1.

**How it showed.** Four sessions that made and dropped one table had 97 refusals in 5 s.

**Cause.** That fix made it a migration, whose commit fails if it would no longer do the same.

**Fix.** Lone DDL starts over if its commit is refused and the catalog has changed.

**Test.** The last of `crates/node/tests/migrations/fences.rs`. Only the script that found it was seen to fail before.

**Cost.** None known.
