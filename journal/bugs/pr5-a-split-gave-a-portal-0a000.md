# After a split, a portal was "not supported" (pr5)

**Found by** an outside test of the core.

**How it showed.** A locking query that was bound before a split and executed after it got `0A000`, which no client retries.

**Cause.** Every epoch that could no longer be read was reported like a change by the portal's own transaction.

**Fix.** That translation is gone. A split, others' writes and a moved row give `40001`, as they do for a snapshot.

**Test.** `a_portal_whose_moment_has_passed_keeps_its_rows_or_is_refused` and the test before it, in `crates/node/tests/sessions/portals.rs`. Both had demanded `0A000`.

**Cost.** None.
