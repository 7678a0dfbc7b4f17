# `now()` moved within a transaction

**How it showed.** In one simple query or pipeline, a `SELECT … WHERE at < now()` and the `DELETE` after it had different times. So had `EXECUTE p(now())` and its
transaction.

**Cause.** Only a transaction's block kept its start. A `SELECT` outside `BEGIN` opens none, and arguments were evaluated without it.

**Fix.** The session keeps the time until its transaction ends, with a block or without (`Blocks::started`).

**Test.** `crates/node/tests/isolation/effects.rs`: `now_is_the_same_throughout_a_transaction_that_has_no_begin` and `writes_that_follow_a_query_in_its_batch_have_its_now`.
