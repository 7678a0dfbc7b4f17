# In front of a PostgreSQL, a function can write or free a statement unseen (open)

**How it shows.** A domain's check that writes runs when a literal is parsed, and so does a function that is falsely `IMMUTABLE` when an `EXPLAIN` plans it. That write
is acknowledged at once, and caches lack it for up to a second. And if a function runs `DEALLOCATE`, a cache still answers for the statement that was freed.

**Cause.** The node asks whether a batch wrote only if that runs a query. PostgreSQL says nothing when a statement is freed.

**What was fixed.** [Those cases](the-relay-mistook-portals-and-statements.md) in which the client's own words show that a statement has gone.

**Why not the rest.** Every `Parse` would have to count as a write, or get a witness, which in a transaction can fix its snapshot too soon.
A freed statement shows only in `pg_prepared_statements`, which builds the text of every one, and would have to be read after each relayed batch.
Forgetting them all after each unknown function would instead take the caches from every session that prepares once. Neither was built.

**Test.** `tests/known/x44_functions_that_act_unseen.py`, which is expected to fail.
