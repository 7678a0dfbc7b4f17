# A new slot overlooked a migration, and caches had wrong values

**How it showed.** Once, as "could not map filenode" from PostgreSQL. Dropping the slot again and again beside two sessions that made tables gave it
18 times in 90 s, always just after a slot had been made. With `ALTER TABLE t DROP n, ADD n int` at that moment there was no error: the cache had nulls for every later value of `n`.

**Cause.** A fault of PostgreSQL's, seen in 15.18. It makes a slot in steps, each of which waits for the transactions that were open at the last. A migration that is
made during the first and commits in the second is not noted as having changed the catalogs. Until another does, rows are decoded by the definitions from before it.

**Fix.** Once the slot is made, the follower commits a change to the catalogs, waits for the transactions that have written by then, and advances the slot past them.
No table has been copied yet, so nothing is lost. A crash can make PostgreSQL forget that, so the place is kept in the catalog's lineage, and no stream begins before it.
Nothing shows which copies an earlier slot has spoiled, so the lineage's `RULES` is raised too, and none is kept.

**Test.** `crates/tributary/tests/process/follow/history.rs`, the three tests that call `migrate_while_a_slot_is_made`.

**Cost.** The first start after an upgrade makes a new slot and copies every table again, once. Cached queries go to PostgreSQL meanwhile.
While releases are mixed, that happens each time the following passes from one to the other.
Making a slot waits for open transactions once more.
