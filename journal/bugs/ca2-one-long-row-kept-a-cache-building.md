# One long row kept a new cache building for good (ca2)

**Found by** an outside review of caches.

**How it showed.** One value of 30 MB kept a new cache `building`, though `CREATE CACHE` had succeeded. It was begun again every 3 s.

**Cause.** `CREATE CACHE` took a build that was started afresh for a reason to warn and return.

**Fix.** It waits for the next build. After three, it drops the cache and fails with `54000`.

**Left.** A cache that meets such a row only after it is ready, or that is made within a transaction, is still built again and again until the row goes.
To spare its other keys, a source would need a kind of entry for a row that it cannot hold, which is a new stored format.

**Test.** `crates/node/tests/sessions/bypasses.rs`.

**Cost.** A cache whose build three very large writes interrupt is refused too, and has to be made again.
