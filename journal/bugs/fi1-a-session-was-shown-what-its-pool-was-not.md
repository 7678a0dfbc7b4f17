# A session was shown what the rest of its pool was not (fi1)

**Found by** a test of [the fix for de1](de1-a-pool-went-back-between-nodes.md). Reading the callers of `read_epoch` found the other cases.

**How it showed.** Beside a paused node, one connection committed or took an advisory lock, and read a new value. The next read, on another connection, had the old one.
The same followed `LOCK TABLE`, `SET CONSTRAINTS` or a write that was rolled back. Cursors, `COPY TO`, snapshots that `BEGIN` asked for, and writes in an open transaction all read ahead too.

**Cause.** Only a plain `SELECT` looked for the ground. Every other step raised its session to what the node showed, and a session that could not go back was answered at once.

**Fix** (`gateway/src/session/ground.rs`). A step that shows no rows raises its session only to what has settled. Every plain query finds the ground, in one place.
What writes or locks rows still reads them as they are, and its result waits until that has settled. So does any answer that cannot go back.

**Tests.** In the simulator's `forward.rs`, `no_session_is_shown_what_the_next_read_of_its_pool_lacks`, all of whose eleven stories failed before, and `a_transaction_that_only_reads_does_not_make_later_hits_wait`. `COPY TO` has none.

**Cost.** Beside other writers, a write in an open transaction waits up to two round trips. Beside a failed node it waits out that node's lease, as its commit would. So does a read of a key that has just changed,
in a session that has locked or written since the node failed, or that has the token of a `local` commit. Throughput was not measured.
