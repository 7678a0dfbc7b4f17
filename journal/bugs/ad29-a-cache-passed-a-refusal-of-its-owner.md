# A cache passed a hidden library's refusal of its table's owner (ad29)

- **Found by:** a test of the fix for [ad9](ad9-an-unseen-library-counted-as-none.md).
- **How it showed:** Tributary's role lacked `pg_read_all_settings`, a preloaded library refused the owner its own table, and a cache gave the rows.
- **Cause:** only other roles had a cache confirmed by PostgreSQL.
- **Fix:** every role does (`relay/local/trial.rs`). The owner is usually the app, so three things keep its hits: sessions with the same roles and settings share a proof,
  an empty answer proves empty answers, and in a pipeline or under a limit of rows, where they cannot be compared, success is the proof.
- **Test:** `while_libraries_cannot_be_seen_postgresql_confirms_a_cache_for_its_owner_too`. A lock stands in for the library, which only the script had.
- **Cost:** without the grant, one relayed read for each cached query, node and version of the catalog.
- **Still open:** such a library sees no later read, so it cannot audit those, mask single keys, or refuse a `WATCH`. The script now shows that.
  No trial can close it. Caching nothing would, but the released guide calls the grant optional, so every cluster without it would lose its caches and watches.
