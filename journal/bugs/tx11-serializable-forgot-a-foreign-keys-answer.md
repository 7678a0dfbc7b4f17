# `SERIALIZABLE` forgot what a foreign key had told it (tx11)

**Found by** an outside comparison of transactions with PostgreSQL.

**How it showed.** A transaction learned that a parent had no children by deleting it under a savepoint, and committed a write skew.

**Cause.** Only the statement's own ops guarded the check, and `ROLLBACK TO` dropped them.

**Fix.** Those guards join what the transaction has read. Witnessing the searches was not chosen: that uses no index, so each delete of a parent would scan its children.

**Test.** `crates/node/tests/isolation/keys.rs`: `what_a_foreign_key_allowed_under_a_savepoint_counts_as_read`, which failed before.

**Cost.** They count toward the 10,000 rows that such a transaction may read.
