# DDL and `COPY` ignored `statement_timeout`

**How it showed.** After `SET statement_timeout = '5s'`, an `ALTER TABLE` waited for a lock for as long as another held it, and a `COPY` ran for as long as its client
sent or read. A cancellation was lost if it came between two of a `COPY`'s messages, or two steps of DDL.

**Cause.** The default of 5 s is too short for them, so they stopped the clock, whoever had set it. And each message cleared a pending cancellation.

**Fix.** The settings tell a timeout that the client has chosen from the default. A chosen one is a *limit* on every step of DDL, `LOCK TABLE` and `COPY`
(`gateway/src/session/interrupts.rs`). They end with `40001` if nothing has happened, and otherwise `40003`. A constraint that is interrupted has a second to undo itself.
A `COPY` that waits for its client ends at the next message.

**Test.** `crates/node/tests/migrations/timeouts.rs`. `crates/node/tests/sessions.rs`: `a_slow_copy_ends_at_a_timeout_only_if_its_client_has_chosen_one`,
`so_does_a_copy_to_a_slow_client` and `a_copy_is_cancelled_between_two_of_its_messages`.

**Cost.** A client that sets a timeout must lift it for a long migration or load, as with PostgreSQL. An index or a cache goes on being built after its statement has ended.
