# A hold misled PostgreSQL's idle timer, both ways (rb2, rb3)

**Found by** an outside test of drivers in front of a PostgreSQL.

**How it showed.** Beside a paused follower, a busy transaction that read over 8 kB was ended as idle (rb2). One that was abandoned after a kept result's held fill was never ended, and kept its locks (rb3).

**Cause.** The timer was stopped only if all replies had been read, which is not so while first rows are held. It was started again at the top of the session's loop, and a fill's hold comes after that, just before the wait for the client.

**Fix.** It is stopped whenever PostgreSQL may have ended its batch. The loop turns again after a hold that has stopped it.

**Test.** In `crates/tributary/tests/process/follow/`: `a_transaction_is_not_idle_while_its_first_rows_are_held` and `a_transaction_that_is_left_after_a_held_fill_ends_for_being_idle`. Both failed before.

**Cost.** One more round trip after first rows that were held for over 20 ms.
