# In front of a PostgreSQL, the commits of a session with a `replication` parameter were not held

**How it showed.** A session that logged in with `replication=false` or `replication=database` had an `UPDATE` acknowledged, and another's cached read then lacked it.

**Cause.** Such a session is only relayed, and was treated as one of another database. So was one that named the database by more than the 63 bytes that PostgreSQL reads.

**Fix.** Whether a commit is held depends only on the session's database.

**Test.** `crates/tributary/tests/process/follow/relay.rs`, `a_commit_is_held_whatever_its_session_says_of_replication`.

**Cost.** Such a session calls no witness, so each of its queries waits as a commit does.
