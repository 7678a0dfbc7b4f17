# One transaction that PostgreSQL could not send stopped following for good

**How it showed.** After a `bytea` of 540 MB was inserted, no cache was used again, and the slot kept the log without limit.

**Cause.** The WAL sender failed on it, and the follower started again from the same position for ever.

**Fix.** Errors of the stream are counted, apart from lost connections and an operator's doing. After three with no progress, the
slot is made again and every table is copied.

**Test.** `crates/tributary/tests/process/follow/harmless.rs`, `a_transaction_that_cannot_be_sent_does_not_hold_the_log_for_ever`.

**Cost.** A passing fault of the sender, such as a full disk, can also cost a new copy.
