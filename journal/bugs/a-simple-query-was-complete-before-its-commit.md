# In front of a PostgreSQL, a simple query was said to be complete before its commit

**How it showed.** A query wrote through a view, and a deferred trigger raised a notice. The client had its `CommandComplete` before the commit, even one that then failed.

**Cause.** Only what arrived with the `ReadyForQuery` was held. A full buffer or a notification can come between the two for any simple query.

**Fix.** A simple query's `CommandComplete` waits for the next statement's reply, or for the end of its batch. One that precedes a failed commit is dropped.

**Test.** `crates/tributary/tests/process/follow/relay.rs`, `a_simple_query_is_not_said_to_be_complete_before_its_commit`, and the test in `crates/gateway/src/relay/completion.rs`.
