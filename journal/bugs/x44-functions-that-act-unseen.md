# In front of a PostgreSQL, a function could write or free a statement unseen (partly open)

**How it showed.** A domain's check that writes runs when a literal is parsed, and so does a function that is falsely `IMMUTABLE` when an `EXPLAIN` plans it. That write
was acknowledged at once, and caches lacked it for up to a second. And if a function ran `DEALLOCATE`, a cache still answered for the statement that was freed.

**Cause.** The node asked whether a batch wrote only if that ran a query. PostgreSQL says nothing when a statement is freed.

**Fix.** A `Parse`, `Describe` or `PREPARE` of a statement with a string in it may write, and so may an `EXPLAIN`. Parsing a query fixes its transaction's snapshot,
so a witness can follow that. Where none can, the batch counts as a write. After a statement that names an unknown function, the session's next vetting also asks which statements it still has.

**What is left.** A `DEALLOCATE` by a function that only a trigger, a view or an operator calls. To see it, the statements would have to be listed after every relayed batch.
PostgreSQL copies the text of each to do so: 1.4 ms for 500 of 1 kB, so a cached read would be slower than an uncached one. A prepared `BEGIN` is answered with no vetting at all.

**Test.** In `crates/tributary/tests/process/follow/relay.rs`: `a_commit_is_held_for_a_write_while_a_statement_is_parsed_or_planned` and `no_cache_answers_for_a_statement_that_a_function_has_freed`.
`a_transaction_that_has_only_parsed_or_planned_goes_on_reading_caches` and `describing_a_statement_fixes_no_snapshot` hold what worked before.
For what is left, `tests/known/x44_functions_that_act_unseen.py`, which is expected to fail.

**Cost.** That listing, before the first cached read after an unknown function. A witness with each query that is prepared with a string in it. An `EXPLAIN` that PostgreSQL answers waits as a commit does.
