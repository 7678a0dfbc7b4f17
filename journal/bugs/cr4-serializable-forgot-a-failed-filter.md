# `SERIALIZABLE` forgot a read whose filter failed (cr4)

**Found by** an outside test of transactions and sessions.

**How it showed.** A transaction learned of a bad value from a failed cast under a savepoint, and committed a write skew.

**Cause.** Evidence came only from rows that came back, and a filter fails on the shard.

**Fix.** The filter's columns are then read without it, and witnessed.

**Test.** `crates/node/tests/isolation/unseen.rs`, which failed before.

**Cost.** Such a read counts every row that it searched toward the limit on reads. Unmeasured otherwise.
