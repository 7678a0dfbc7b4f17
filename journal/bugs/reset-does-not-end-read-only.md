# `RESET` did not end `READ ONLY`

**How it showed.** After `BEGIN READ ONLY; RESET transaction_read_only`, writes were still refused. `RESET transaction_isolation`
did nothing either.

**Cause.** The reset of both was accepted and ignored.

**Fix.** They are set to `off` and `read committed`, as in PostgreSQL 15, by the rules of `SET`. So a change after the
transaction's first query fails with `25001`. PostgreSQL 15 lets that pass.

**Test.** `crates/sim/tests/sim/answers.rs`: `reset_ends_the_modes_of_a_transaction`.
