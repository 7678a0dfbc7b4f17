# An upsert failed for an index of a row that it never stored (fj2)

**Found by** a test of the fix for sq8.

**How it showed.** With an index on `(total / n)`, `ON CONFLICT` got `22012` for a proposed row whose `n` was 0. Indexes with `quote_ident`, `cidr_ops` or `oid_ops` were refused.

**Cause.** The index's hidden check was tested like a constraint, before the conflict was known.

**Fix.** It is tested only for a row that is stored, both by a shard and in a draft. Those indexes are accepted again.

**Test.** The end of `crates/node/tests/fuzz/alike/definitions.sql`.

**Cost.** A drafted upsert that meets no conflict evaluates its table's checks once more.
