# A failed `ALTER TABLE` removed another's `NOT NULL`

**How it showed.** While a lone `SET NOT NULL` checked the rows, a migration filled the null and set the same
constraint. The first then failed, and took the committed constraint away.

**Cause.** Other DDL could change the table between the two halves of a lone statement, and the undoing could not tell
whose constraint it found.

**Fix.** No DDL or lock touches a table that has an [unfinished statement](t5-half-built-constraint.md). It waits, as in
PostgreSQL.

**Test.** `crates/node/tests/migrations/unfinished.rs`: `a_statement_that_fails_undoes_nothing_of_anothers`.
