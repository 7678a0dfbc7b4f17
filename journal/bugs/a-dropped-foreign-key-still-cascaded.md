# A foreign key that had been dropped still cascaded

**How it showed.** A `REPEATABLE READ` or `SERIALIZABLE` transaction took its snapshot. Another session dropped a key with
`ON DELETE CASCADE`, and was answered. The transaction then deleted a parent and committed, and the children were gone.
PostgreSQL keeps them. `SET NULL` and `ON UPDATE` did the like.

**Cause.** Such a transaction binds its statements to the catalog of its snapshot, and its ops are carried over any DDL that does
not mark their tables as rewritten. A new key marked its tables, but a dropped one did not.

**Fix.** Dropping a key that has an action, by any statement, marks the child's table (`sql/src/ddl/foreign.rs`, `newly_spared`).

**Test.** `crates/sim/tests/sim/orphans.rs`, `a_snapshot_from_before_a_key_was_dropped_does_not_act_on_it`.

**Cost.** An open transaction that writes the child's table gets `40001` from such a drop. PostgreSQL would have made the drop wait.
