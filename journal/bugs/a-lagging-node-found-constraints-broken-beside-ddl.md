# A lagging node called a child an orphan if any DDL had run meanwhile

**How it showed.** A node was paused while a parent was inserted and an unrelated table was altered. When it woke, a transaction there
got `23503` for that parent's child, at the statement or at the commit, and for a parent whose children were gone. A row that was gone
gave `23505`. A transaction that had not heard of a key's drop also got `23503` from that key.

**Cause.** A statement that breaks a constraint is [drafted again](locks-and-snapshots-of-a-lagging-node.md) at a confirmed epoch. That was
left out if the catalog had changed by then, and the client was told the first draft's error.

**Fix.** The statement is then held against the confirmed epoch, as under a snapshot, and gets `40001` if it would succeed there. So does
one that breaks a key which has since been dropped or changed (`query/src/transaction/confirm.rs`, `doubts_snapshot`).

**Test.** `crates/node/tests/isolation/told.rs`: `a_node_that_lags_behind_a_change_of_the_catalog_finds_no_constraint_broken`,
`a_foreign_key_that_has_been_dropped_refuses_nothing_for_good`.

**Cost.** A second round trip to the sequencer for a broken constraint in a migration, or just after DDL.
