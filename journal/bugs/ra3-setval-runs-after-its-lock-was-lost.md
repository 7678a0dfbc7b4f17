# ra3: `setval` runs for a transaction that has lost its table's lock

This is open. **No fix was tried.** It has a script in `tests/known`.

**Who found it.** An outside test of the core under faults.

**How it shows.** In `BEGIN; LOCK TABLE; SELECT max(id); SELECT setval(…); COMMIT`, the node is paused after the first `SELECT`, and others insert. `setval` still succeeds, only `COMMIT` gets `40001`, and ids then repeat.

**Cause.** `restart_now` swaps the catalog without proving the session's locks. Confirming them first, as an empty `COMMIT` does, would leave only a pause between that and the swap. To close that too, the swap must be a write that carries the locks' passes.
