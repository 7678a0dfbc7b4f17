# Caches were `ready`, but never served (ca4)

**Found by** an outside review of caches.

**How it showed.** Three reads never hit, and nothing said so: 70 columns in mixed formats, a page whose subquery fails for a row beyond it, and a page whose columns take over 0.1 s to compute.

**Cause.** A request has 64 bits for its formats. The other two fail in the cache and are run again without it, which nothing recorded.

**Fix.** Sessions on our own tables convert the later columns, as relayed ones already did (`gateway/src/formats.rs`), so the first hits. When a read fails through its cache and then succeeds without,
`SHOW CACHES` says `bypassed`, and why, for a minute. It gives the error's code alone, since its message may show a row.

**Test.** The last two of `crates/node/tests/sessions/bypasses.rs`. Both failed before.

**Cost.** None for other reads. The last two kinds are still read uncached.
