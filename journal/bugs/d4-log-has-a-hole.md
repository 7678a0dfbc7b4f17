# A clean restart aborted with "memtable has a hole"

**How it showed.** After much writing to one shard beside idle ones, a node usually aborted within seconds of a restart.

**Cause.** The engine forgets a discard once its file is purged, and brings back entries that it had moved to its rewrite queue. They ended before the
log's base, so the next entry did not follow them.

**Fix.** Opening a replica discards through its base again.

**Test.** `crates/replica/src/tests/damage.rs`: `entries_that_come_back_after_they_were_discarded_leave_no_hole`.
