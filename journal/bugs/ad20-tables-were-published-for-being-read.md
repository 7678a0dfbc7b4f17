# Two reads got a table published (the default behind ad20, ke23 and ke24)

- **Found by:** an outside review of the admitted limits, and one of kept results.
- **How it showed:** after an app had repeated a query, PostgreSQL refused `SET UNLOGGED` on its table, and updates once its key was dropped. Nobody had asked for that.
- **Cause:** automatic caches and kept results published whatever was read.
- **Fix:** a table is published only if `--include` names it or a table above it, or its owner has a cache on it (`follow/src/inclusion.rs`). With nothing included no query is even studied.
  The first survey after an upgrade includes what is published or has a cache, and since a test of this fix (fh6) the parents of those. The catalog is stored by name, so the new fields need no new format.
  This mends only the default. What an included table still suffers has its own files and scripts.
- **Test:** `only_what_is_named_or_has_its_owners_cache_is_published`, and the following fixtures, whose `status` must list their tables.
- **Cost:** a new cluster caches nothing until the operator names tables. An included table is served as before: a study reads one more field of the catalog.

A table that was given to another owner stayed published for good (part of ke23), since it looked like one that an operator had added. The follower now remembers which it could have published, for as long as it runs
(`a_table_is_unpublished_although_it_has_been_given_away`).

The rest of ad20 and ke23 has no known fix. PostgreSQL itself refuses those statements, and no node sees them first. A publication of inserts alone streams no updates, and an event trigger needs a superuser and comes too late for `SET UNLOGGED`.
