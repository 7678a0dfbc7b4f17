# A commit stored its rows under other ids than the client had been told

**How it showed.** A transaction inserted one row picked by `ORDER BY random()` from 300,000, used `currval`, and lost a conflict. It
committed, and its child row referred to no parent.

**Cause.** The commit ran the statements again, and relied on their tapes to repeat `nextval`. A tape that was full drew afresh. One
that was not could also be asked for more numbers than before, or fewer.

**Fix.** For a commit's second run a tape is sealed (`Tape::seal` in `query/src/ambient.rs`). The commit gets `40001` if the tape had
gaps, if a statement does not use exactly the numbers that it had, or if it asks the session anything new. The session's `currval`
stays as the client left it.

**Test.** `crates/node/tests/isolation/told.rs`: `a_commit_never_draws_other_ids_than_the_client_was_told`.

**Cost.** Such a transaction gets `40001` at a conflict that it used to ride out.
