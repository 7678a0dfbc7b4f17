# A new default mode changed the transaction that set it

**How it showed.** In a read-only session, `SET default_transaction_read_only = off; DELETE …` as one query or pipeline deleted. PostgreSQL refuses it. The default isolation level and `RESET ALL` did the like.

**Cause.** Only a transaction with a block kept its modes, and an implicit one has none until it needs it.

**Fix.** Changing a default begins the block first (`keep_modes` in `gateway/src/session/block.rs`).

**Test.** `crates/node/tests/sessions.rs`: `a_new_default_mode_is_only_for_later_transactions`.

**Cost.** As in PostgreSQL, a default that is sent in the same query as a `BEGIN` does not apply to that transaction.
