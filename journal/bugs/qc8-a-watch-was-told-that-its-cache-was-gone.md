# A watch was told that its cache was gone while it was being built (qc8)

- **Found by:** a test of upgrades.
- **How it showed:** `WATCH CACHE` got `42704` while its table was copied again, as after an upgrade.
- **Cause:** it looked only among the caches that are in use.
- **Fix:** one that is wanted and not yet built gives `40001`.
- **Test:** `a_watch_of_a_cache_whose_table_is_being_copied_can_be_tried_again`.
- **Cost:** none.
