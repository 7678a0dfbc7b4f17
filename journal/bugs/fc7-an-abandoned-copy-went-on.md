# An abandoned `COPY` in batches went on being sent (fc7)

**Found by** a test of the fix for hi3.

**How it showed.** Its rows landed when a cut ended, after the client had loaded them again elsewhere.

**Cause.** Each batch is a task of its own, which repeated it for 30 s.

**Fix.** The task ends when the load is dropped.

**Test.** `nor_is_a_batch_of_a_copy` in `crates/node/tests/isolation/endings.rs`, which failed before.

**Cost.** None known.
