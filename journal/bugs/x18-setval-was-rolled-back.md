# `setval` was rolled back with a transaction that had run `TRUNCATE` or DDL

**How it showed.** After `BEGIN; TRUNCATE t; SELECT setval('q', 50); ROLLBACK`, `nextval` gave 1.

**Cause.** Such a transaction changes only its private catalog. Changing the cluster's would have waited for the transaction's own lock.

**Fix.** It changes the cluster's at once, passes its own locks, and applies its DDL again on top. As in PostgreSQL, only a sequence that the transaction
has made, restarted or given another type stays private.

**Test.** `crates/sim/tests/sim/effects.rs`, `setval_is_rolled_back_only_with_the_sequence_itself`.
