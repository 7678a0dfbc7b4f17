# A cache passed a hidden library's refusal of its table's owner (ad29)

- **Found by:** a test of the fix for [ad9](ad9-an-unseen-library-counted-as-none.md).
- **How it showed:** Tributary's role lacked `pg_read_all_settings`, a preloaded library refused the owner its own table, and a cache gave the rows.
- **Cause:** only other roles had a cache confirmed by PostgreSQL.
- **Fix:** every role does (`relay/local/trial.rs`). The owner is usually the app, so three things keep its hits: sessions with the same roles and settings share a proof,
  an empty answer proves empty answers, and in a pipeline or under a limit of rows, where they cannot be compared, success is the proof.
- **Test:** `while_libraries_cannot_be_seen_postgresql_confirms_a_cache_for_its_owner_too`. A lock stands in for the library, which only the script had.
- **Cost:** without the grant, one relayed read for each cached query, node and version of the catalog.
- **That left** every later read, which such a library could not audit or mask. No trial can close that.
- **Second fix:** no cache, kept result or watch serves a session unless Tributary's role or its own can list the preloaded libraries. The trial remains for nodes with `--allow unseen-libraries`.
  Refusing `follow` would have been simpler, but a session that is a superuser's lists them itself, and many small installations have only such sessions.
- **Its test:** `no_cache_answers_a_session_whose_libraries_nobody_can_see`. The five tests of the trial now pass the flag.
- **Its cost:** a cluster without the grant relays everything after the upgrade. `follow` and `EXPLAIN` print the statement.
