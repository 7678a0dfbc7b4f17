# In front of a PostgreSQL, Tributary's own statements were read as UTF-8 in any session

**How it showed.** In a LATIN1 session, `CREATE CACHE` with an accented letter got `42601`. If its bytes happened to be valid UTF-8, it made a cache of another query.

**Cause.** The text was never converted. Nor were the names of the tables that the session owns, or the node's errors and notices.

**Fix.** PostgreSQL is asked to convert each of them, if it is not ASCII and the session has another encoding.

**Test.** `crates/tributary/tests/process/follow/relay.rs`, `statements_of_ours_are_read_in_the_sessions_encoding`.
