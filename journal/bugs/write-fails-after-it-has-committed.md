# A write failed after it had committed

**How it showed.** An `INSERT` that called `set_config` with a value of 1 MB reported `54000`, and its row was there. So did one
that set a malformed token.

**Cause.** A statement's `set_config` calls are carried out once it has succeeded. For a write outside a transaction, that was
after its commit.

**Fix.** A write that calls `set_config` anywhere runs in an implicit transaction, where a failure rolls it back. Nothing is set
after a commit.

**Test.** `crates/sim/tests/sim/answers.rs`: `a_write_whose_set_config_fails_leaves_nothing`.

**Cost.** Such a write reads its rows before it commits, as one inside `BEGIN` does.
