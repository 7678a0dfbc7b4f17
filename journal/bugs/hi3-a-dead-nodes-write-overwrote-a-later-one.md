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
