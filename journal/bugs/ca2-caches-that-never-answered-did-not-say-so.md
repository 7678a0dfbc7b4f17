# Caches that never answered did not say so (ca2, ca4)

**Found by** an outside review of caches.

**How it showed.** One value of 30 MB kept a new cache `building` for good, though `CREATE CACHE` had succeeded (ca2). Three kinds of read never hit while their cache said `ready` (ca4):
over 64 columns in mixed formats, a subquery that fails for a row past the `LIMIT`, and very costly columns.

**Cause.** `CREATE CACHE` took a build that was started afresh for a reason to warn and return. A read that fell back to the uncached query left no trace.

**Fix.** `CREATE CACHE` waits for the next build. After three, it drops the cache and fails with `54000`. Mixed formats are converted, by the code that relayed sessions had for that.
A read that only its cache has failed makes that `oversized`, with the reason.

**Left.** Those two kinds of key are still read uncached. A cache that meets such a row only after it is ready, or that is made within a transaction, is still built again and again until the row goes.
To spare its other keys, a source would need a kind of entry for a row that it cannot hold, which is a new stored format.

**Test.** `crates/node/tests/sessions/bypasses.rs`.

**Cost.** A hit compares its number of columns with 63.
