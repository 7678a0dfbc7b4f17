# In front of a PostgreSQL, a function could write or free a statement unseen

**How it showed.** A domain's check that writes runs when a literal is parsed, and so does a function that is falsely `IMMUTABLE` when an `EXPLAIN` plans it. That write
was acknowledged at once, and caches lacked it for up to a second. And if a function ran `DEALLOCATE`, a cache still answered for the statement that was freed.

**Cause.** The node asked whether a batch wrote only if that ran a query. PostgreSQL says nothing when a statement is freed.

**Fix.** A `Parse`, `Describe` or `PREPARE` of a statement with a string in it may write, and so may an `EXPLAIN`. Parsing a query fixes its transaction's snapshot,
so a witness can follow that. Where none can, the batch counts as a write.

After any batch that may have run the database's own code, a deferred trigger included, the session's next vetting also asks which statements it still has. A prepared `BEGIN` or `COMMIT` waits for that too.
At first only a statement that named an unknown function led to this, which missed views and triggers.

**Attempts to break it.** An `EXPLAIN` left the session unvetted, so a cached read after it in one batch was refused with `0A000`. It now vets the session again.
And a write that a function had put in the place of a harmless statement was not held. Now a named query always has a witness, and any other named statement counts as a write if its reply is that of a query or a write.

**Test.** In `crates/tributary/tests/process/follow/relay.rs`: `a_commit_is_held_for_a_write_while_a_statement_is_parsed_or_planned`, `no_cache_answers_for_a_statement_that_a_function_has_freed`,
`no_statement_is_answered_for_once_a_view_or_a_trigger_has_freed_it` and `a_cached_read_may_follow_an_explain_in_its_batch`.
`a_transaction_that_has_only_parsed_or_planned_goes_on_reading_caches`, `describing_a_statement_fixes_no_snapshot` and `a_prepared_begin_and_read_are_cached_right_after_a_relayed_query` hold what worked before.

**Cost.** PostgreSQL copies the text of each statement to list them. In a debug build, the first cached read after a relayed query took 1.3 to 1.4 ms. It now takes 1.4 ms with one statement, 1.8 ms with 100 of 1 kB
and 2.8 ms with 500. Later reads take 0.1 ms, as before, and all stay cached. A prepared `BEGIN` that is sent alone then costs that round trip too.
A witness goes with each query that is prepared with a string in it. An `EXPLAIN` that PostgreSQL answers waits as a commit does, and for a vetting.
