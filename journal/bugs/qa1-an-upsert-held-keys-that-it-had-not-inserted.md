# `ON CONFLICT` held keys that it had not inserted (qa1)

**Found by** an outside test of transactions against PostgreSQL.

**How it showed.** Two get-or-creates on a table with two unique columns got `40P01`, where both commit in PostgreSQL. So did two upserts of different rows that proposed the same name.

**Cause.** A row locked all its keys in order before it looked for a conflict, and kept the earlier ones while it waited. An upsert that updated never gave the others back.

**Fix.** A row locks only what its arbiter goes by, and the rest once it is to be inserted (`query/src/write/insert.rs`). `DO NOTHING` waits for one key while it has none of the others, and is done if that one is taken.

**Test.** `crates/node/tests/isolation/conflicts.rs`, played on PostgreSQL too. Both failed before.

**Cost.** In a transaction, an upsert that inserts into a table with further unique keys makes one more round trip. Not timed.
