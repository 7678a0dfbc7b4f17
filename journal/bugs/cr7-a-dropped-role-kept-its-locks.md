# A dropped role's idle sessions kept their locks (cr7)

**Found by** an outside test of transactions and sessions.

**How it showed.** Others waited for as long as those sessions sent nothing.

**Cause.** The login was checked only when a message came.

**Fix.** A session that may hold locks watches its role. Its transaction is rolled back, and a user of advisory locks is ended.
Any other connection still ends at its next message, so that its driver reports `28000`.

**Test.** `a_dropped_roles_silent_sessions_keep_no_locks` in `crates/tributary/tests/process/security.rs`, which failed before.

**Cost.** One allocation for each wait inside a transaction. Unmeasured.
