# In front of a PostgreSQL, the relay mistook what a portal or a named statement would do

**How it showed.** A query that wrote through a view was bound in one batch, and described and executed in the next. Its commit was acknowledged before the caches had it.
And a cache answered for a prepared statement that had been replaced by another: in a `DO` block, after a function had freed it, or under a name of over 63 bytes.

**Cause.** An `Execute` counted as running an earlier portal only if it came first in its batch. Only a `DEALLOCATE` by itself, of the very name, freed a statement.

**Fix.** Any portal but the last that the batch has bound may read, and so write. A statement is also forgotten at a `PREPARE` of its name, at a `DO` that mentions `DEALLOCATE`,
and when a name that PostgreSQL would cut to the same is freed. A function's own `DEALLOCATE` is [another matter](x44-functions-that-act-unseen.md).

**Test.** In `crates/tributary/tests/process/follow/relay.rs`: `a_commit_is_held_for_a_write_by_a_portal_of_an_earlier_batch` and `no_cache_answers_for_a_statement_that_has_been_replaced`.
