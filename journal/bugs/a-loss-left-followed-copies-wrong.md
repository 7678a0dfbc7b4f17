# After `--accept-data-loss`, caches in front of a PostgreSQL stayed wrong

**How it showed.** On seven nodes, the three replicas of one shard were given older disks, and the loss was accepted. A cached sum then gave 3,400 where PostgreSQL gave 4,000,
and went on doing so. `tributary status` called the table followed, with no lag.

**Cause.** The shard's rows had gone back, but the follower's position is on one shard, and that had not. So the stream went on from after the writes that were lost,
and the caches were [built again](indexes-outlived-an-accepted-loss.md) from the old rows.

**Fix.** The change of the catalog that allows for a loss also lets go of every copy, and clears the lineage and the follower's term (`schema/src/loss.rs`, `upstream.rs`).
The follower then starts as it does when its slot is lost. The shard answers no read at an earlier epoch.

**Test.** `crates/tributary/tests/process/follow/history.rs`: `a_shard_that_has_lost_writes_is_copied_again`.

**Cost.** After a loss every table is copied again, and reads go to PostgreSQL meanwhile. No format changes.
