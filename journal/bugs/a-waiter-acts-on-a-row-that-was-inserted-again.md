# A waiter acts on a row that was deleted and inserted again

**What was wrong.** At `READ COMMITTED`, a statement that had waited for a row compared its values before and after. If the holder had deleted the row and inserted its key again, that
looked like an update, or like nothing, and the statement acted on the new row. PostgreSQL follows the old row's versions, finds it deleted, and skips it.

**How we knew.** Seeds 36 and 46 of `random_meetings_end_as_in_postgresql` differed from PostgreSQL.

**The fix.** Rows have no versions, but a shard's leader remembers recent writes. It now also notes each deletion that cannot have failed, and a grant carries the last one of each of its rows.
The statement skips a row whose deletion is later than its epoch. That takes no further message.

**What would not do.**

- A guard that asks the leader, as for a row that has moved. It is a round through the log while the lock is held, for every waiter on a busy row. And it answers "perhaps" after a change of leader, which would lose an update.
- The leader's existing notes of removals. A write across shards is noted before it runs, so a `DELETE` whose filter was false counts too.
- Trusting the epoch of an `UPDATE` by key. It is not confirmed, so a node that lags would take a deletion from before the statement for one during it. Such a statement counts only a deletion that the leader learned of during its wait.

**What remains.** A lone statement may start again after its wait, and a new leader knows of no earlier deletion. Both then act on the new row, as if they had come a moment later.

**Test.** `a_row_that_was_deleted_and_inserted_again_is_not_the_one_that_was_awaited`, and those two seeds.
