# A simple query committed by halves

**Who found it.** An outside review of the manual's admitted limits.

**How it showed.** A debit, `SHOW CACHES` and a credit that failed, all in one text, left the debit.

**Cause.** Each piece between Tributary's statements was relayed as a query of its own, and so was its own transaction.

**Fix.** A `BEGIN` and a `COMMIT` of ours go around the pieces (`relay/script.rs`). The client's own `BEGIN` takes that transaction over. Before its `COMMIT`, `ROLLBACK` or savepoint, ours
ends, so that the warning or the error is PostgreSQL's. The random comparison with PostgreSQL found the need for that.

**Test.** `crates/tributary/tests/process/follow/ownership.rs`: `a_simple_query_with_statements_of_ours_is_one_transaction`.

**Cost.** Two more round trips for such a query, unmeasured. Its caches are made and dropped at its commit, as in any transaction, so its later statements do not see that.
