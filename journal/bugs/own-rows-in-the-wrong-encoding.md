# A following node answered its own statements in UTF-8, whatever the session's encoding

**How it showed.** In a LATIN1 session, `SHOW tributary.tables` named the table `café` as `cafÃ©`.

**Cause.** The node's own rows were never converted. And it read the lines of PostgreSQL's `EXPLAIN` as UTF-8, which lost every
other character.

**Fix.** In such a session PostgreSQL converts each text that is not ASCII, and fails with `22P05` where it would for its own rows.
The lines of its plans are passed on as bytes. The text of the node's own errors and notices is still UTF-8, and one of its own
statements that is not valid UTF-8 is still refused.

**Test.** `crates/tributary/tests/process/follow/relay.rs`, `statements_of_ours_answer_in_the_sessions_encoding`.

**Cost.** One more round trip, only for such rows.
