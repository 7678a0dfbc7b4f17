# A dead node's write overwrote its client's next (hi3)

**Found by** an outside review of faults under load.

**How it showed.** A node was killed while its links held a write for 1.4 s. The client wrote again elsewhere, and the first landed on top.

**Cause.** A leader took a write for 4.5 s after it was sent, whatever had become of its sender.

**Fix.** Each call expires with the lease under which it was sent (`shard/src/client/route.rs`). The leader declines a later one, with no effect, and a live sender calls again at once, with two round trips to spare.
Ending the write's own cutoff with the lease was not chosen: a slow node has no lease, and could never write.

**Test.** `crates/node/tests/migrations/doubts.rs`: `a_dead_nodes_write_does_not_land…`, which failed before.

**Cost.** A node without a lease needs one more round trip for each write. Unmeasured otherwise.

**What is left.** A write that arrives within its dead node's lease, 250 ms, can still follow one that the client sent meanwhile, though before that is acknowledged. And one that is in the log of a shard
that is cut off shows when the cut ends. A client that has lost its connection has no token that would wait for either.

**Why that stays.** Take two runs. In one, the write reached a shard that then lost its majority. In the other, it died with its node. The nodes that are left have seen the same in both, and the client's new connection tells them nothing.
To refuse its read in the first, they must refuse it in the second, and so refuse every resident key of any lost shard. That breaks E5 and B8.
Dropping such entries when the shard returns is not ruled out by this. But its replicas apply an entry before any epoch has it, so they would need a way to undo it, and all that was judged after it. That was not built.

PostgreSQL does the same: an `INSERT` that waits for a lock commits after its client has gone, and has found it missing. `tests/known/hi3` shows both.
