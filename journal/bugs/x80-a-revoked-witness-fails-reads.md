# In front of a PostgreSQL, revoking the witness's function fails relayed reads (open under `monotonic_reads = off`)

**How it shows.** After `REVOKE EXECUTE ON FUNCTION txid_current_if_assigned()`, the first relayed read through a node can get `42501`, and so can those that are under way beside it. No answer is wrong.

**Cause.** Any query may write, so the node calls that function after each, in the client's own transaction. Its error undoes whatever the query wrote,
so it cannot be hidden. Nor can the query be sent again, since it may have taken an advisory lock.

**Tried,** on PostgreSQL 15:

- *A guard in the statement.* The right to every function in it is checked before any is run.
- *A `DO` block that catches the error.* It works, but fails in the same way once `USAGE` on `plpgsql` is revoked.
- *Binding the witness before the client's messages, and executing it after.* The right is checked only in binding, so a later `REVOKE` is harmless,
  and an earlier one fails the batch before any of it has run. But to send it again, the node would have to keep each batch whole, and hold back the next:
  one that was pipelined behind it ran first. And the error still aborts an open transaction, so each read in one would need a savepoint.

Another function would only move the fault, since any can be revoked. And after the commit, where a failure could be hidden, nothing says whether this session wrote.

Reasoned, and not run: `BEGIN` and a savepoint *after* the query would contain the error, with a `COMMIT` in a second batch. That adds four statements and a packet to every relayed read.

The last of the three would close it, but changes how every batch is relayed, where a mistake loses or reorders a write. It is not done.

**What was fixed.** Reads used to fail until the follower had taken the caches out of use, and through a node that was cut off, until it was back. Now a node that has been
refused calls no witness until the catalog changes. Each read then counts as a write, and waits as a commit does.
The refusal was at first noted only at the end of its reply. A client that goes on as soon as it has the error could then fail twice, as the test did in 9 runs of 40 under load.
A wrong guess was that a new catalog had been under way.

**The default no longer has it.** Since [re3](re3-a-pool-missed-what-it-had-been-told.md), a monotonic session's reads wait as writes do, so a witness spares them nothing. Such a session now gets none in its batches.
Only a cached read in the same transaction needs to know, and its recheck asks, in a savepoint of ours (`late_witness`). That saves PostgreSQL a statement for each relayed read.
A session with another schema before `public` pays a whole vetting for it, in place of a recheck. The test is `a_revoked_witness_fails_no_monotonic_read`.

**Test.** `tests/known/x80_revoked_witness_fails_statements.py`, which is expected to fail. For what was fixed, `a_node_stops_calling_a_witness_that_it_has_been_refused`,
in `crates/tributary/tests/process/follow/exactness.rs`.
