# A statement that a fault held up was told that it was too slow

**Found by** the simulator's seeds, and a test of reads and writes under faults with short timeouts.

**How it showed.** With timeouts of 2 to 300 ms, writes of one row got `57014` in place of `40001`.

**Cause.** [The fix for slow statements](a-slow-statement-was-told-to-retry.md) counted the time since the last note of progress as work, up to 50 ms, even if all of it was a wait.

**Fix.** Only *turns* count: 2,048 rows, or a fixed count of steps, of evaluating or binding. The clock of a turn stands still at every wait, and the longest turn is left out, since the process may have been paused in it. A small statement completes no turn.

CPU time was not chosen: on a busy machine an endless statement would be told to retry for ever.

**Test.** `no_wait_counts_as_work` and `many_turns_are_work_but_one_may_be_a_pause`, in `crates/query/src/deadline.rs`, and `seeds::hundreds_of_seeds_keep_every_promise`.

**Cost.** Time that a statement waits for shards cannot be told from a fault. So one that is too slow mostly in that, such as a large `COPY`, a new index or a scan of other nodes' shards, gets `40001` again.
