# Two lone writes missed a table's lock (fi2, fi3)

**Found by** a test of the fix for tx6, which caused both.

**How it showed.** A lone `DO NOTHING` whose conflict was on a `UNIQUE` passed an open `TRUNCATE`, and its row ended up missing (fi2). A lone `COPY` behind `LOCK TABLE` got `40001` if the holder swapped the table (fi3).

**Cause.** Both used to wait for the lease, which those statements no longer take. The insert's only op was for the table of claims, which is not locked. The `COPY` met the lock only once it was too late to bind it again.

**Fix.** Any lone statement that writes no row asks whether its tables are free. A lone `COPY` waits for its tables before it begins.

**Test.** The last two in `crates/node/tests/isolation/tables.rs`.

**Cost.** One call to a leader for such an insert, and a lock and its release for each lone `COPY`. Unmeasured.
