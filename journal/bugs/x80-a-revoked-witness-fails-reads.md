# In front of a PostgreSQL, revoking the witness's function fails relayed reads (open)

**How it shows.** After `REVOKE EXECUTE ON FUNCTION txid_current_if_assigned()`, relayed reads get `42501` for about 0.1 s, until the follower has taken the
caches out of use. Through a node that is cut off from the rest, they do until it is back. No answer is wrong.

**Cause.** Any query may write, so the node calls that function after each, in the client's own transaction. Its error undoes whatever the query wrote,
so it cannot be hidden. Nor can the query be sent again, since it may have taken an advisory lock.

**Tried,** on PostgreSQL 15:

- *A guard in the statement.* The right to every function in it is checked before any is run.
- *A `DO` block that catches the error.* It works, but fails in the same way once `USAGE` on `plpgsql` is revoked.
- *Binding the witness before the client's messages, and executing it after.* The right is checked only in binding, so a later `REVOKE` is harmless,
  and an earlier one fails the batch before any of it has run. But to send it again, the node would have to keep each batch whole, and hold back the next:
  one that was pipelined behind it ran first. And the error still aborts an open transaction, so each read in one would need a savepoint.

The last would close it, but changes how every batch is relayed, where a mistake loses or reorders a write. It is not done.

**Test.** `tests/known/x80_revoked_witness_fails_statements.py`, which is expected to fail.
