# An edited token changed the catalog, or advanced `now()` (nb9)

**Found by** an outside test of [the fix for hi2](hi2-a-write-appeared-after-it-was-found-missing.md). The rest was left by [an earlier fix](an-edited-token-moved-now.md).

**How it showed.** A read-only role made up a doubt about DDL, and the node committed a new version of the catalog for it, a hundred times a second. A token's time put `now()` up to half a second ahead.

**Cause.** Anyone can write a token, and the node acted on its word.

**Fix.** A token can now only make its own session wait.

- The sequencer's leader takes a swap of the catalog only if it was sent in its term, and in the last 3 s by its clock (`epoch/src/sequencer/service.rs`). So a token's doubt ends once the version has moved, or that time has passed.
  Only the session that ran the DDL moves the version on.
- A session waits until its node's clock has reached the token's time (`gateway/src/session/progress.rs`).

**Not chosen.** Signing tokens needs a secret that all nodes share. Refusing doubts from lesser roles would fail honest tokens, and an app's role may well run DDL.

**Tests.** `a_made_up_doubt_about_ddl_changes_no_catalog` failed before, and `ddl_that_was_found_missing_with_a_dead_nodes_token_never_appears` guards the other side.
The last line of `a_client_never_goes_back_although_clocks_differ_or_are_set_back` had required a session to be ahead of its node's clock. It now requires the opposite, and failed before.

**Cost.** A swap takes one more round trip if its node does not know the leader's time. A token's doubt about DDL takes 3 s to end if its session has gone. A token from a node whose clock is ahead waits out the difference, up to half a second.

**What it broke.** The fuzzer of caches with the clock sets `now()` to the microsecond with a token, and failed. A statement that had waited for its node's clock took `now()` afterwards, up to a millisecond late.
It now takes it from before the wait, as PostgreSQL would. The fuzzer also counted on a node's clock staying 400 ms behind the token, which was the bug. It now sets the clocks back after each step, with the same queries, times and answers.
