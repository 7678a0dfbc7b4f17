# A half-built constraint was trusted, and outlived its node

**How it showed.** An upsert during `CREATE UNIQUE INDEX` inserted a duplicate. If the node died, the index stayed half
built, and `IF NOT EXISTS` reported it as made. A `CHECK` that would have failed stayed in force.

**Cause.** Only the connection that ran the statement knew how to finish or undo it, and `ON CONFLICT` did not ask
whether an index was valid.

**Fix.** The statement has a lease that locks nothing, and the catalog records what it added
(`schema/src/unfinished.rs`). Whoever ends an abandoned lease takes that back. Other DDL on the table, locks, and new
caches and views wait for the outcome. `ON CONFLICT`, `GROUP BY` and the planner ignore a key that is not valid. The
check can now be cancelled. `CREATE UNIQUE INDEX IF NOT EXISTS` finishes an index that an older version left half built.

**Test.** `crates/node/tests/migrations/unfinished.rs`: all of its tests, first
`a_statement_whose_session_or_node_is_lost_leaves_nothing`.

**Cost.** DDL on a table waits while it is being checked. `Constraint` has a new last variant, so older data directories
open, but an older version cannot read a log in which such a statement has run.
