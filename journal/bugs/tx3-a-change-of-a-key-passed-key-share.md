# A change of a unique value passed `FOR KEY SHARE`, and left an orphan (tx3, ad14)

**Found by** an outside comparison of transactions with PostgreSQL, and a review of admitted limits.

**How it showed.** A child was inserted while a transaction changed its parent's `tenant`, under `UNIQUE (id, tenant)`, and both committed (tx3). A lone upsert or large `UPDATE` changed a unique value under a holder (ad14).

**Cause.** Four places worked out which columns are keys, and none counted a `UNIQUE` that extends the primary key. Lone writes skipped the lock to save time.

**Fix.** `Catalog::key_columns` is the one list. A lone write that changes one in place stops, and runs as a transaction.

**Test.** The first two of `crates/node/tests/isolation/keys.rs`, which failed before.

**Cost.** A lone upsert or large `UPDATE` that changes a unique value now takes row locks, and is slower. Unmeasured.
