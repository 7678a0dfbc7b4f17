# An abandoned batch across shards was tried again (fc1)

**Found by** a test of the fix for hi3.

**How it showed.** It landed when a cut ended, on top of its client's later write.

**Cause.** A convoy is a task of its own, and went on after its members had gone.

**Fix.** It makes no new attempt once any has gone. The others go alone.

**Test.** `a_batch_across_shards_is_not_tried_again…` in `crates/node/tests/isolation/endings.rs`. Only the script that found it was seen to fail before.

**Cost.** None known.
