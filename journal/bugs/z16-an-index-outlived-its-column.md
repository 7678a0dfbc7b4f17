# An index outlived a column that it included

**How it showed.** After `DROP COLUMN b`, a unique index on `(a) INCLUDE (b)` went on refusing duplicates, though PostgreSQL drops it. An index with `b` in its `WHERE` kept its name.

**Cause.** Only the key's columns were looked at, while the index's definition was forgotten for any.

**Fix.** Such an index is dropped first, and a foreign key that needs it takes `CASCADE` (`sql/src/ddl/drop.rs`).

**Test.** `crates/sim/tests/sim/answers.rs`: `an_index_goes_with_any_column_that_it_names`.
