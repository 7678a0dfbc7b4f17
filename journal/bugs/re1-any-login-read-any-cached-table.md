# Any login read any cached table

Covers re1 and re16.

**Who found it.** An outside review of access rights.

**How it showed.** A login with no grant failed a `COPY` on purpose, with a query of its own behind it. The node took that query's rows for PostgreSQL's word on
the session's rights (re1). A `Sync` amid a `COPY` also gave clients a row of the witness, or no reply (re16).

**Cause.** The node assumed that PostgreSQL ignores every `Sync` until a `COPY`'s data ends. It answers those that it reads after the `COPY` has failed. And the node's
own questions were matched with replies by counting alone.

**Fix.** There are two, and either closes the hole.

- Nothing is sent behind a statement that may be a `COPY` until PostgreSQL has said whether it is one. After a failure, the answered `Sync`s are counted up to a mark
  (`relay/conversation/turns.rs`). This replaces the guesses about data that ends early.
- Each batch of ours begins with a random seal, which PostgreSQL repeats. A reply without it ends the session. None of our statements stays prepared, since a
  client could replace it. The seal is the parameter types of an empty statement. A `SELECT` of the number would have fixed a snapshot, and failed in a failed transaction.

**Test.** `crates/tributary/tests/process/follow/ownership.rs`: `a_login_cannot_answer_the_question_about_its_rights`, `a_sync_amid_a_copy_is_answered_only_if_that_has_failed` and
`a_client_finds_no_statement_of_ours_to_replace`. No known input now reaches the seal's refusal, so no process test shows that.

**Cost.** A `COPY` in the extended protocol takes one more round trip to PostgreSQL, as does a statement of over 256 KiB. Rechecks, studies and fills are planned each time. None of this was measured.
