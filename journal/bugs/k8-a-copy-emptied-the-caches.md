# A `COPY` emptied the caches, and hits waited

**How it showed.** Beside one `COPY` for keys that nobody read, 2,390 of 20,002 resident keys stayed, after 31,208 evictions. The hottest had a p99 of 220 ms,
and one-row writes of 2.6 s.

**Cause.** Each batch was a [large write](k5-a-large-write-evicted-other-keys.md), which every node pulled whole. Small writes in the same report lost
their riders, so their readers had to pull too. And a load kept eight batches in flight, however far behind the caches and other writers were.

**Fix.** A batch's keys are listed, and not pulled. A small write beside it keeps its notice and its rider (`shard/src/machine/report.rs`).
A shard is sent its next batch only once every node shows the last, and less is kept in flight while that is slow (`query/src/copy/load.rs`).
The same run has 24 evictions, and those p99s are 10 ms and 0.4 s. Both runs were of release builds, on a busy machine.

**Test.** `crates/sim/tests/sim/loads.rs`: `a_copy_of_either_kind_and_a_backfill_leave_other_keys_alone`, `a_load_sends_a_shard_no_batch_until_the_last_one_shows`.
`crates/shard/tests/machine/stories.rs`: `a_small_write_beside_a_load_still_rides_unless_the_load_has_its_key`.

**Cost.** A load in batches is slower, most of all on few shards.
