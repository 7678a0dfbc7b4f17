# `TRUNCATE` in a transaction, and its commit, outlived `statement_timeout`

**How it showed.** With nodes failing under load, `TRUNCATE` took 6 s and `COMMIT` 7.7 s under a timeout of 2 s.

**Cause.** Since [it takes the table's lease](t2-truncate-erased-later-writes.md), such a transaction is a migration,
and waited as DDL does: without end for the lock, and with 15 s for each step of the commit.

**Fix.** The whole of taking the lock ends at the statement's deadline. A migration that has run no DDL and no
`LOCK TABLE` keeps its deadline when it commits, and does not wait for every node to hear, since no definition changed.

**Test.** `crates/node/tests/migrations/meanwhile.rs`:
`a_truncate_in_a_transaction_and_its_commit_keep_to_the_timeout`.
