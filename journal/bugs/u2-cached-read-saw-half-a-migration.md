# A cached read saw a migration's rows without its names

**How it showed.** While a migration renamed `price` to `cents` and multiplied it by 100, a cached `sum(price)`
sometimes said 10000 for 100.

**Cause.** The statement was bound first, and the cache then answered at its latest epoch, which could be the
migration's. Nothing looked at the catalog again. A write that lost a conflict was likewise drafted again at a newer
epoch with its old plan, and the relay's hits could be a moment ahead of the catalog that they were checked against.

**Fix.** `Cluster::describes` says whether a catalog can have been replaced by an epoch. Hits, misses, the relay and
redrafted writes all ask it. A read that fails the test gives its rows back and is bound again, unless none of its
tables, and no view or enum, has changed. A lone DDL statement also raises the catalog's first epoch, so new names are
not read with much older rows.

**Test.** `crates/node/tests/migrations/meanwhile.rs`: `a_cached_read_sees_a_migrations_rows_only_with_its_names` and
`a_write_is_not_drafted_again_over_rows_that_a_migration_has_changed`.

**Cost.** Two atomic loads for each hit. A commit that would have had to search again gets `40001` if the catalog has
changed since its first statement.
