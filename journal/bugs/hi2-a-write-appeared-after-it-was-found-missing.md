# A write appeared after its client had found it missing (hi2)

**Found by** an outside review of faults under load.

**How it showed.** After `40003`, a client looked for its payment with its token, found none, and paid again. The first appeared when a cut ended.

**Cause.** The write was in its shard's log but in no epoch, and the session kept no trace of it.

**Fix.** The session and its token keep the write's shards and tables (`gateway/src/session/doubt.rs`). An empty write through each of those logs settles it, since its cutoff has passed.
A change of the catalog is settled by moving the version on. Until then, statements that read those tables wait or get `40001`. Holding every read was not chosen: one lost shard would stop
all of a pool's connections. A token with no doubt is written as before.

**Test.** The first two of `crates/node/tests/migrations/doubts.rs`, which failed before.

**Cost.** While the shard is lost, that session cannot read those tables, even from caches. Ids are kept modulo 64, so it may also wait for another table or shard. Unmeasured otherwise.
