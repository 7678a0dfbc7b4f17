# After DDL was rolled back to a savepoint, hits went by old names

**How it showed.** A transaction rolled a failed `CREATE TABLE` back to a savepoint. A second after another connection's
migration, its cached reads still used the old names, with the new rows.

**Cause.** The transaction kept its own copy of the catalog, which only the slow path moved on. A hit compared its
statement with that copy, and not with the cluster's.

**Fix.** Every cached answer is checked against the cluster's catalog at the answer's epoch, as for
[u2](u2-cached-read-saw-half-a-migration.md). One that fails takes the slow path, which moves the copy on.

**Test.** `crates/node/tests/isolation/stories.rs`: `a_hit_after_ddl_that_was_rolled_back_goes_by_the_newest_names`.
