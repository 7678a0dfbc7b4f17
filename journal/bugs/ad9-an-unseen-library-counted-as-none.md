# ad9: a library that could not be seen counted as none

**Found by** an outside review of the admitted limits.

**How it showed.** A preloaded library refused a role a table. Tributary's role lacked `pg_read_all_settings`, and a cache gave that role the rows.

**Cause.** Without that grant, `shared_preload_libraries` is simply not listed.

**Fix.** While the grant is lacking, a cache answers a session that does not own its tables only once PostgreSQL has given that session the same rows, and at least one (`relay/local/trial.rs`). Kept results were already PostgreSQL's own replies to the same role.

A test of this fix (ad29) found that members of the owner's role were taken for the owner. They are now doubted too, and the test's guest is one.

**This is partial.** A hidden library that audits, or masks only some keys, is [still passed by](ad29-a-cache-passed-a-refusal-of-its-owner.md). Caching nothing without the grant would close that, but would stop every cluster that was set up when the guide called the grant optional.

**Test.** `while_libraries_cannot_be_seen_postgresql_confirms_a_cache_for_each_other_role`, which fails on the build before.

**Cost.** Without the grant, at least one relayed read for each such session and cache. Each vetting also reads `pg_class`, unmeasured.
