# A view that was made during a swap kept the old table (cr5)

**Found by** an outside test of transactions and sessions.

**How it showed.** The view read the renamed table for good, or vanished with its `DROP … CASCADE`.

**Cause.** DDL waited only for leases on the tables that it changed.

**Fix.** A new view also waits for those that it reads. In a transaction its commit waits, and gets `40001` if the name has moved.

**Test.** `crates/node/tests/isolation/unseen.rs`, which failed before.

**Cost.** `CREATE VIEW` also waits for `LOCK TABLE`.
