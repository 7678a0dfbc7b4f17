# A cache that was made while another was dropped missed bulk writes

**How it showed.** After `DROP CACHE` of a large cache and `CREATE CACHE` of another, an `UPDATE` of 20,000 rows never reached the new one.

**Cause.** The maintainer evicted the dropped cache's results, and then forgot the handle of every cache that its catalog, by now an old
one, lacked. Prepared statements went on using the new cache's handle. But a notice for a whole source was heard only if some handle
that was not forgotten read that source.

**Fix.** What is heard no longer depends on handles. The inventory counts the sources of every page that can still be read
(`view/src/maintain/inventory.rs`, `uses`). And a catalog is taken to have dropped only ids that it could have known (`view/src/cache/mod.rs`),
which keeps the new cache's statistics.

**Test.** `view/src/cache/mod.rs`, `a_cache_that_is_newer_than_a_catalog_is_not_taken_for_dropped`, and `view/src/maintain/races.rs`,
`a_source_is_heard_while_any_version_of_a_page_may_be_read`. The race itself takes two threads, so the simulator cannot make it.
