# A commit that wrote no row ignored a lost lock (cr1, cr2)

**Found by** an outside test of locks under faults.

**How it showed.** A transaction locked a row, lost it to another, and was told `COMMIT` (cr1). One that had replaced a view installed that (cr2).

**Cause.** Only writes carried proof of locks to the shards.

**Fix.** A commit with no writes asks the locks' keepers. A change of the catalog by a holder of locks is staked on their shards, as one with rows is.

**Test.** `crates/node/tests/isolation/losses.rs`.

**Cost.** One more round trip for such a commit. Unmeasured.
