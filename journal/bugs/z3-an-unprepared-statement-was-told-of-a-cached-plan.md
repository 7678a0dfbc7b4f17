# A statement that was never prepared was told that its cached plan had changed

**How it showed.** A simple query, `UPDATE … RETURNING *`, waited for a migration that added a column. It then failed with `0A000`, "cached plan must not change result type",
which no client tries again for a statement that it did not prepare. So did `SELECT * … FOR UPDATE` on a node that was catching up. PostgreSQL answers both.

**Cause.** A statement is bound again if the catalog changes before it runs. Its columns have been described by then, so it cannot go on with others, and it got the error that is meant for prepared statements.

**Fix.** A statement without a name, whose text came since the last `ReadyForQuery`, gets `40001` instead (`as_told`, in `gateway/src/session/statements.rs`).
That is a refusal, where PostgreSQL would have answered: the statement is not described and run again.

The first fix went by the last statement that was bound. Writes wait for `Sync`, so an unnamed one still got `0A000` if a named statement followed it in its pipeline.
Each waiting write now remembers which kind it was. A named one that an unnamed one follows may get `40001`, and then gets `0A000` when it is sent again.

**Test.** `crates/node/tests/isolation/reshaped.rs`.
