# A portal outlived its transaction

**How it showed.** An `INSERT` that was bound in a transaction could be executed after its `ROLLBACK`, and then committed. PostgreSQL gives `34000`. So it was after `COMMIT` and `ROLLBACK TO`.

**Cause.** Portals were closed only at a `ReadyForQuery` outside any block.

**Fix.** Each knows how many savepoints it was bound under, and ends with those or with the transaction (`gateway/src/wire/portal.rs`).

**Test.** `crates/node/tests/sessions/portals.rs`: `a_portal_ends_with_its_transaction_or_savepoint`.
