# A `COPY` in batches said `40P01` after loading rows (cr12)

**Found by** an outside test of transactions and sessions.

**How it showed.** The error invited a retry, which would load the rows twice.

**Cause.** Only `40001` became `40003` once rows had been loaded.

**Fix.** So does `40P01`.

**Test.** Only the script that found it, which failed before and passes now. The suites have none.

**Cost.** None.
