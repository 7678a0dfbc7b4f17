# One transaction that PostgreSQL could not send stopped following for good

**How it showed.** After a `bytea` of 540 MB was inserted, no cache was used again, and the slot kept the log without limit.

**Cause.** The WAL sender failed on it, and the follower started again from the same position for ever.

**Fix.** Errors of the stream are counted, apart from lost connections and an operator's doing. After three with no progress, the
slot is made again and every table is copied.

**Test.** `crates/tributary/tests/process/follow/harmless.rs`, `a_transaction_that_cannot_be_sent_does_not_hold_the_log_for_ever`.

**Cost.** A passing fault of the sender, such as a full disk, can also cost a new copy.

**A hole in that fix.** A sender that is killed, as for its memory, only hangs up. That now counts too, if the stream had not yet
caught up, so three cuts in a row with no progress also cost a new copy. See `follow/tampered.rs`,
`a_transaction_on_which_the_sender_dies_does_not_hold_the_log_for_ever`.
