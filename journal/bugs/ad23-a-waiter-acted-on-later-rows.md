# A statement that had waited acted on rows committed meanwhile (ad23)

**Found by** an outside review of the admitted limits.

**How it showed.** `DELETE … WHERE cart = 7` waited for a row whose primary key was being changed, and then also deleted a row that was inserted meanwhile. A lone write with a join or subquery did so after any change.
An `UPDATE` by key changed whichever row had moved to that key.

**Cause.** The shards know only that a key was vacated, so the statement started again at a later epoch. The lone write was restarted on purpose, so that its join saw the change. PostgreSQL does neither.

**Fix.** The node that writes a move remembers where the row went (`query/src/locks/moves.rs`). A waiter asks the nodes, locks the new key, and rechecks the row there (`follow.rs`).
A grant says that its key was vacated, as it already said of deletions. A lone write now starts again only if its join or subquery reads the table that it changes. A statement notes its epoch's place in a shard's log before it waits, since its node forgets that.

**Test.** `crates/node/tests/isolation/moves.rs`, most of it played on PostgreSQL too. All failed before, but for the row that comes back, which guards the fix. The noted place was not seen to fail by itself.

**Cost.** Up to 4 MiB on each node, and one call to every node for each move that a waiter follows. A write that gives an awaited key to another row takes one more entry in the log. Not timed.

**What that left.** A statement still started again if a move could not be traced, if its row had moved over eight times, or if its epoch was over five seconds old or from before a split. So did a lone write that reads its table twice,
since without that `SET n = (SELECT n + 1 …)` loses increments, as it does in PostgreSQL, and programs may rely on ours.

## The second fix

| option | |
| --- | --- |
| `40001` for every restart | A queue's workers, which wait for nobody, would get it at every split. |
| `40001` after any wait | So would each waiter for a hot row, though it can only ever act on that row. |
| **After a wait, go on only with the locks that it has** | Chosen (`query/src/locks/restart.rs`). It needs no list of rows, since a restart keeps its locks. |

A grant now says whether it was queued. A statement that was not has only begun later. One that was starts again only if it reads nothing but the rows that it locks, and knows of no deletion or move among them. It gets `40001` if it then finds another row.
The lone write that reads its table twice leaves such rows out instead, since it knows what has become of all that it had found.

That gave `40001` to six clients who keep moving one row, because the limit of eight moves had hidden behind the restart. A row is now followed until the statement's deadline.

**Test.** `crates/node/tests/isolation/restarts.rs`. Both stories failed before.

## The third fix

The lone write's subqueries still saw later values: `SET balance = (SELECT sum(balance) FROM accounts)` took in all that was committed during its wait.

| option | |
| --- | --- |
| `40001` | `WHERE id IN (SELECT id FROM the_same …)` is common, and PostgreSQL gives it no error. |
| The old epoch, with the awaited rows laid over it | A sum would have half of the holder's write. |
| Never start again, as in PostgreSQL | `SET n = (SELECT n + 1 …)` would begin to lose increments in silence. |
| **Start again only if it reads nothing but the rows that it has locked** | Chosen. Then there is nothing later for it to see. Any other statement is rechecked, as it always was inside `BEGIN`. |

`query/src/reach.rs` already knew which shard keys a statement can depend on. The leash that left out later rows is gone.
**Test.** `the_subqueries_of_a_lone_write_see_nothing_that_was_committed_while_it_waited`, which failed before, and is played on PostgreSQL too.

**Left.** A join that has waited for five seconds gets `40001`, where PostgreSQL keeps its snapshot. If two rows trade keys during a failover, a waiter can take one for the other.
