# A table's owner could not unpublish it (fh9, fh10, part of ad20)

- **Found by:** a test of the fix for [fe2](fe2-one-owner-unpublished-every-table.md).
- **How it showed:** for a role that owned neither the database nor all published tables, a change of key failed after `CREATE INDEX` or `LOCK`. Any `ALTER TABLE` in a transaction cost a copy.
- **Cause:** its session had the table's lock, and only Tributary's role had the right. So the node guessed which statements to unpublish ahead of.
- **Fix:** Tributary lends the right when it is needed (`follow/src/publication.rs`). It makes a `SECURITY DEFINER` function that unpublishes that one table, and only for that backend.
  The session calls it, and it is dropped before the client's statement is sent. The guess remains for `ALTER TABLE`, so fh10 is open: doing without it [failed migrations](fm1-what-the-relays-fixes-broke.md).
- **Not chosen:** guessing at more statements would unpublish a table at each `LOCK`. Lending the publication itself would let one owner remove others' tables.
- **Test:** `the_owner_of_one_table_can_take_its_key_however_it_was_locked`.
- **Cost:** a schema comes and goes, which ends kept results as other DDL does. If a node dies meanwhile, a later migration or `unfollow` drops it.
  Such a role's migration now holds the publication's lock until it ends, as the database owner's does.
