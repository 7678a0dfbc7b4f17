# ad9: a library that could not be seen counted as none

**Found by** an outside review of the admitted limits.

**How it showed.** A preloaded library refused a role a table. Tributary's role lacked `pg_read_all_settings`, and a cache gave that role the rows.

**Cause.** Without that grant, `shared_preload_libraries` is simply not listed.

**Fix.** While the grant is lacking, a cache answers a session that does not own its tables only once PostgreSQL has given that session the same rows, and at least one (`relay/local/trial.rs`). Kept results were already PostgreSQL's own replies to the same role.

A test of this fix (ad29) found that members of the owner's role were taken for the owner. They are now doubted too, and the test's guest is one.

**That was partial.** A hidden library that audits, or masks only some keys, was still passed by, so [nothing is now cached without the grant](ad29-a-cache-passed-a-refusal-of-its-owner.md).
