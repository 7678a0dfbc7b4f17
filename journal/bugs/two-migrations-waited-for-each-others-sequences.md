# Two migrations waited for each other's sequences

**How it showed.** Under `statement_timeout = 0`, two transactions each restarted a sequence, and then drew from the
other's. Neither ended.

**Cause.** A `nextval` [waits for a locked sequence](a-migrations-restart-repeated-numbers.md), and only its statement's
timeout bounded that.

**Fix.** If its own transaction holds a lock, it waits 15 s and then gets `40001`, as for any other lock.

**Test.** `crates/node/tests/migrations/meanwhile.rs`: `migrations_that_draw_from_each_others_sequences_do_not_wait_for_ever`.
