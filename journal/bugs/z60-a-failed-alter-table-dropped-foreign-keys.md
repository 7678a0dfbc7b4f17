# An `ALTER TABLE` that failed dropped or switched off foreign keys

**How it showed.** `ALTER TABLE c DISABLE TRIGGER ALL, ADD CHECK (…)` failed on an older row. Afterwards the table's foreign keys were gone, and orphans
were stored. On a parent's table, they stayed switched off.

**Cause.** A lone statement that fails takes back the keys that were not there before it. A key that was switched off passed for a new one.

**Fix.** `DISABLE TRIGGER ALL` beside other commands is a migration, which rolls back as a whole (`binds_foreign_key` in `sql/src/ddl/foreign.rs`).

**Test.** `crates/sim/tests/sim/foreign_keys.rs`: `a_statement_that_fails_leaves_keys_switched_on`.

**Cost.** Such a statement locks its table.
