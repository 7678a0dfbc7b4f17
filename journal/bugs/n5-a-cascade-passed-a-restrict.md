# A cascade passed a `RESTRICT`

**How it showed.** One `DELETE` removed two users. A message went with its sender, although its reviewer, who came first, restricted that. PostgreSQL gives `23503`.

**Cause.** Each key ran for all the rows before the next key. PostgreSQL runs all the keys of one row before the next row's.

**Fix.** Each key still searches once for all rows, but the children are then dealt with in PostgreSQL's order (`query/src/write/react.rs`). That goes for updates too.
The rows' own order is by primary key, where PostgreSQL's is by their places on disk.

**Test.** `crates/node/tests/isolation/locks.rs`: `each_parents_keys_run_before_the_next_parents`.
