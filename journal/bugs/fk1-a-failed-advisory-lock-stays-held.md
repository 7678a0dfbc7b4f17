# An advisory lock stayed held after its call had failed (fk1)

**Found by** a test of [the one deadline](hi5-setval-ignored-its-timeout.md).

**How it showed.** Of 22 calls of `pg_advisory_lock` that got `57014` or `40001`, 5 kept their lock.

**Cause.** The statement and its implicit commit can be interrupted after the grant. The commit even went to the lock's leader once more.

**Fix.** A session notes what its latest statement has locked. If that statement or its implicit commit gets `40001` or `57014`, those grants are given back. Earlier statements keep theirs, and so does one that fails in another way, as in PostgreSQL. One that has released a lock gets `40003` in place of `40001`.

A commit that has neither writes nor locks of its own asks nobody. Its session's locks are covered by their lease.

**Test.** `an_interrupted_call_keeps_no_advisory_lock` and `a_timeout_takes_back_only_its_own_statements_advisory_locks`, in `crates/node/tests/sessions/deadlines.rs`.

**Cost.** A statement that is cancelled while it waits for its second lock gives up its first, which PostgreSQL would keep.
