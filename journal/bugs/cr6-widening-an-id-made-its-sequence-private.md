# A rollback after widening an id took its sequence back (cr6)

**Found by** an outside check of the core.

**How it showed.** A transaction widened a `serial` column, called `setval` and `nextval`, and rolled back. The same number was given again.

**Cause.** A sequence counted as the transaction's own if its range had changed, and here that follows its column's type.

**Fix.** `has_defined` in `gateway/src/session/migration.rs` compares what has been declared of the sequence. Only an identity's is altered with its column, as in PostgreSQL.

**Test.** `crates/node/tests/fuzz/alike/definitions.sql`.

**Cost.** To set a `serial`'s sequence past its old type in the widening transaction takes `ALTER SEQUENCE … AS bigint`, as in PostgreSQL.
