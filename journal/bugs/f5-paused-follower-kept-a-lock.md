# A paused follower kept its lock on a table of PostgreSQL

**How it showed.** A node was paused while it copied a table. Another finished the cache, but the next migration hung, and every
statement behind it.

**Cause.** Taking over ended only the old follower's replication connection.

**Fix.** A copy's connection is named for its follower's term, and a new follower ends those of other terms. PostgreSQL itself
ends one that stalls for a minute, in case no other node takes over.

**Test.** `crates/tributary/tests/process/follow/harmless.rs`, `a_paused_follower_keeps_no_lock_once_another_has_taken_over`.
