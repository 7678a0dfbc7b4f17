# Caches computed as PostgreSQL 15 does, whichever release was followed

**How it showed.** In front of 16 or later, `WHERE rate ^ years > 0` lost the row with 0.00123 and 12, since 15 rounds that power to zero. In front of 13, `extract` had another type and name.
In front of 15 or earlier, a cache answered `SELECT * FROM (SELECT …)` and `id = 1_000`, which are syntax errors there.

**Cause.** Every function was written and tested against 15, the parser is 18's, and admission never asked which release it followed.

**Fix.** The follower records the release beside its fingerprint of the server. The binder says what a query needs, and a query that needs what this release lacks is relayed.
[The survey](../releases.md) found the differences, and has the design.

**Test.** `crates/sql/tests/releases/` is the survey. `crates/follow/src/exact.rs`: `caches_come_and_go_as_postgresql_is_upgraded`.
`crates/tributary/tests/process/follow/releases.rs`: `a_query_is_cached_only_where_the_release_agrees`, which fails before the fix on any release.

**Who tried to break it, and how.** A reviewer who had not written the fix made caches of 277 queries from the release notes and from hunches, and sent 410 odd parameters, in eight time zones, to 13 and 18. No answer differed.
On 15, the same 157 of the queries were cached as by `bbb366f`.
