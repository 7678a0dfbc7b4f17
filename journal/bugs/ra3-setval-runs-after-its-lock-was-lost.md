# `setval` ran for a transaction that had lost its table's lock (ra3)

**Found by** an outside test of the core under faults.

**How it showed.** In `BEGIN; LOCK TABLE; SELECT max(id); SELECT setval(…); COMMIT`, the node was paused after the first `SELECT`, and others inserted. `setval` still succeeded, only `COMMIT` got `40001`, and ids then repeated.

**Cause.** `restart_now` swapped the catalog without proving the transaction's locks.

**Fix.** It confirms them first, as an empty `COMMIT` does.

**Test.** `no_setval_runs_once_another_has_had_its_lock`, in `crates/node/tests/isolation/losses.rs`. It failed before.

**Open.** A pause between that and the swap still gets through. To close that too, the swap must be a write that carries the locks' passes.

**Cost.** A round trip for each `setval` in a transaction that has locks.
