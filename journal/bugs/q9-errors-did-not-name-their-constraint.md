# A constraint's error did not name it in its fields

**How it showed.** A `23505`, `23514` or `23502` had no schema, table, column or constraint field, so an application's test for
"that email is taken" was never true. After `RENAME COLUMN`, a duplicate's detail had the old name.

**Cause.** An error has no such parts. The hidden table behind a `UNIQUE` kept its own copy of the column's name.

**Fix.** The gateway takes the names from the message, which is worded as PostgreSQL's, and finds a key's table in the catalog
(`gateway/src/codec/subject.rs`). Shards store errors, so adding parts would have changed their format. A name that itself holds a quote and a space is cut short there.
A rename now reaches the hidden table.

**Test.** `crates/sim/tests/sim/answers.rs`, `an_error_names_its_constraint`.
