# A revoked role went on reading caches in an open transaction

**How it showed.** After `BEGIN` and one relayed query, a session read a table from the caches for as long as it liked after a
`REVOKE` had been answered. PostgreSQL itself refused the same read.

**Cause.** The session was vetted again, but inside a transaction PostgreSQL takes in other sessions' changes to its catalogs only
when it gets a new lock. The question took none, and so was answered from that backend's stale caches.

**Fix.** The question begins by asking for the size of a table that does not exist, which takes and frees a lock.

**Test.** `crates/tributary/tests/process/follow/access.rs`, `a_right_ends_in_an_open_transaction_too`.
