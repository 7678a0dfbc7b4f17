# What holding each relayed result broke or missed (qb2, qb3, qb6)

**Found by** an outside test of [the second fix for re3](re3-a-pool-missed-what-it-had-been-told.md). The tests are in `process/follow/hearsay.rs`, and each failed before.

**A long result's first rows were not held (qb6).** A driver that hands over rows as they come showed one that a cache then lacked. Only a result's end was held. Now its first row is too, since that follows the statement's snapshot.
It costs a second barrier for a result that PostgreSQL sends in pieces. A later row that a volatile function or `FOR UPDATE` reads at a newer snapshot is still held only at the end. Test: `by_the_first_rows_of_a_long_result`.

**A held result counted as idleness (qb2).** Beside a paused node, `idle_in_transaction_session_timeout` ended a busy transaction. After 20 ms of a hold the node now sends PostgreSQL a `Flush`, which stops that timer, and
afterwards a `Sync`, which starts it again (`gateway/src/relay/holding.rs`). That is one more round trip after a long hold. Test: `a_transaction_is_idle_only_once_its_held_result_has_been_sent`.

**`monotonic_reads = off` did nothing in a session that read no cache (qb3).** Only a vetting learnt of it. A session that has it off at login, or names it, is now asked with `SHOW` after each statement that may have changed it.
An `INSERT` is still held while the setting is on, since its success tells of its parents. Test: `a_session_that_reads_no_cache_can_opt_out`.
