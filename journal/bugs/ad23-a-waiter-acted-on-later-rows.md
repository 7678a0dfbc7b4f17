# A statement that had waited acted on rows committed meanwhile (ad23)

**Found by** an outside review of the admitted limits.

**How it showed.** `DELETE … WHERE cart = 7` waited for a row whose primary key was being changed, and then also deleted a row that was inserted meanwhile. A lone write with a join or subquery did so after any change.
An `UPDATE` by key changed whichever row had moved to that key.

**Cause.** The shards know only that a key was vacated, so the statement started again at a later epoch. The lone write was restarted on purpose, so that its join saw the change. PostgreSQL does neither.

**Fix.** The node that writes a move remembers where the row went (`query/src/locks/moves.rs`). A waiter asks the nodes, locks the new key, and rechecks the row there (`follow.rs`).
A grant says that its key was vacated, as it already said of deletions. A lone write now starts again only if its join or subquery reads the table that it changes. A statement notes its epoch's place in a shard's log before it waits, since its node forgets that.

**Test.** `crates/node/tests/isolation/moves.rs`, most of it played on PostgreSQL too. All failed before, but for the row that comes back, which guards the fix. The noted place was not seen to fail by itself.

**Cost.** Up to 4 MiB on each node, and one call to every node for each move that a waiter follows. A write that gives an awaited key to another row takes one more entry in the log. Not timed.

**Left.** Deleting the lone write's restart altogether made `SET n = (SELECT n + 1 …)` lose increments, as it does in PostgreSQL, and failed `no_path_loses_an_increment`. Programs may rely on that, so such a write still sees later rows.
Any statement still starts again if the move cannot be traced: a leader or the catalog changed, a node did not answer or has forgotten it, the key was also deleted, or the row moved over eight times.
So does a join, subquery or locking `SELECT` whose epoch is over five seconds old. The outcome is then that of the same statement sent later.
We did not make those `40001`, since most give PostgreSQL's rows, and `READ COMMITTED` promises none for contention.
