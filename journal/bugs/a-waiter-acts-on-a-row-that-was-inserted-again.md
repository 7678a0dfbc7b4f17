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

**That left five ways to the new row**, which a second fix closed. We knew of the first two, and found the others by reading.

| way | now |
| --- | --- |
| A lone statement only queued, and was sent again. | The leader marks each wait whose row a write deletes and inserts again. Only such a wait is granted as a reader's is, with the deletion, so other blind writes are as quick as before. Its op then gets a false filter. One that has read its row first takes real locks. |
| A new leader, or a split's child, knew of no earlier deletion. | The mark goes into the register before the write may be proposed. A leader that inherits it, and saw no deletion itself, cannot tell whether the write was made. Skipping the row could lose an update, so the waiter gets `40001`. |
| A `DELETE` by key takes two locks, and the second grant overwrote the first one's note that it had waited. | A statement keeps what it awaited apart. |
| A lone statement with a join or a subquery started again after any change. | Not after a deletion. |
| After a wait of many seconds, the statement's epoch was forgotten. | An awaited deletion then counts, and that row is not read at the old epoch. |

Having every replica remember deletions would have needed no refusal after an election, but does nothing for a split or a restart (reasoned).

**Test.** `a_row_that_was_deleted_and_inserted_again_is_not_the_one_that_was_awaited`, `a_waiter_never_takes_a_new_row_for_its_own_under_a_new_leader`, and those two seeds.
