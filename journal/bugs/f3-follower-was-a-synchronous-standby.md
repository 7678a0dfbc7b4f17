# The follower counted as a synchronous standby

**How it showed.** With `synchronous_standby_names = '*'`, commits hung for good, or were acknowledged with no second copy.

**Cause.** The follower reported a flush position, and `*` matches any replication connection.

**Fix.** It reports none. To move the slot on, it first reads the setting. If that cannot match, it confirms a position and
withdraws it in the same packet. If it can, it stops the stream, calls `pg_replication_slot_advance`, and starts again.

**Test.** `crates/tributary/tests/process/follow/harmless.rs`, `the_follower_is_never_taken_for_a_synchronous_standby`.

**Cost.** The slot moves once a second, not twice, and `pg_stat_replication` shows no `flush_lsn` for us. With `*`, it moves at
most every ten seconds, and each time the stream pauses while PostgreSQL reads its log again from the oldest open transaction.
