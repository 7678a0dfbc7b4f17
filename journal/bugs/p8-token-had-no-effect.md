# A token was accepted and carried nothing

**How it showed.** A client missed its own write on another node despite the token, if it had asked for that in the write's own round
trip, or had set it after its transaction had taken a snapshot.

**Cause.** The token was the session's epoch, which knows nothing of writes that have yet to commit. A snapshot was never compared with
a token.

**Fix.** A `SHOW tributary.token` that ends an implicit transaction commits that first. Anywhere else after a write it fails with
`25001`. A transaction that is given a token later than its snapshot gets `40001` at its next read or write; the token is merged, so
the retry succeeds.

**Test.** `crates/node/tests/isolation/tokens.rs`: `a_token_covers_the_writes_before_it_or_is_refused`,
`a_token_that_is_later_than_the_snapshot_fails_the_transaction`.
