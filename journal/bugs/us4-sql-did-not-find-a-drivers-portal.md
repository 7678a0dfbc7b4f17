# `MOVE` said that a driver's open cursor did not exist (us4)

**Found by** an outside check of drivers.

**How it showed.** asyncpg's `Cursor.forward()` got `34000`, which failed its transaction.

**Cause.** Portals and cursors have separate names here, and one set of names in PostgreSQL.

**Fix.** `MOVE` and `CLOSE` work on a portal. `FETCH` from a portal, and an `Execute` message for a declared cursor, get `0A000` with a hint, since each holds its rows in a form that the other cannot send.

**Test.** `crates/node/tests/sessions/portals.rs`: `sql_moves_and_closes_a_portal_as_it_does_a_cursor`.

**Cost.** Only those three statements search the open portals.
