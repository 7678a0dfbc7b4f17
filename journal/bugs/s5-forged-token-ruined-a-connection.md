# A forged token ruined a pooled connection for good

**How it showed.** After a well-formed token for an epoch that would never come, as from a visitor's cookie, every statement on that
connection waited for its timeout.

**Cause.** A session rose to any token's epoch, and nothing could lower it.

**Fix.** A session that is ahead of its node also asks the sequencer for the newest epoch (`gateway/src/session/progress.rs`). If it is
past that too, it falls back to that epoch, which is past all that it can have seen, and fails once with `22023`. `SET` waits a moment
for this, so that it is the one to fail. In front of a PostgreSQL, a token that is ahead of the node makes the session wait for a
barrier instead.

**Test.** `crates/node/tests/isolation/tokens.rs`: `a_forged_token_costs_one_statement`;
`crates/tributary/tests/process/follow/relay.rs`: `a_forged_token_does_not_keep_a_session_from_the_caches`.

**Cost.** On a node that is behind a token, `SET` takes up to 50 ms.
