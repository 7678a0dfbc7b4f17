# `READ COMMITTED READ ONLY` never saw a commit

**How it showed.** `BEGIN READ ONLY` kept its first snapshot. It missed later commits, even with their token, and after some seconds
got `40001`.

**Cause.** Any read-only transaction took a snapshot, whatever its level.

**Fix.** Only `REPEATABLE READ` and `SERIALIZABLE` take one. The simulator, the history check and the tests that used `BEGIN READ ONLY`
to get a snapshot now name such a level.

**Test.** `crates/node/tests/isolation/tokens.rs`: `read_committed_sees_each_commit_even_if_it_is_read_only`.

**Cost.** A program that relied on the snapshot has to ask for `REPEATABLE READ`, as in PostgreSQL.
