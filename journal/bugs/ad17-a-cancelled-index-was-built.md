# A cancelled `CREATE INDEX` or `CREATE CACHE` was made all the same (ad17)

**Found by** a review of admitted limits.

**How it showed.** The statement ended with `57014`, and running it again gave `42P07`.

**Cause.** The definition commits first, and only the wait for the build was cancelled.

**Fix.** It is withdrawn before `57014` is reported. If that fails, the error is `40003`, as for a timeout. A unique index whose rows have been checked succeeds, with a warning.

**Test.** `crates/node/tests/isolation/builds.rs`, which fails without the withdrawal.

**Cost.** A cancellation takes one more change of the catalog.
