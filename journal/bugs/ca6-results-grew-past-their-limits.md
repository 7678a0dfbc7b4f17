# Results grew past their share, and past the budget

**Found by** outside reviews of caches (ca6) and of faults under load (hi9).

**How it showed.** A subquery that two keys shared grew to 104% of `--cache-memory`, and all 2,000 hot keys of another cache were evicted for it. One `INSERT` into many results took the caches to 127 to 163% of it.

**Cause.** The limits were checked when a result was let in, and room was made only after a whole step, in slices.

**Fix.** Each update is weighed before it is installed. A result past a quarter of the budget is evicted, and a shared subplan past its share goes back to its result. A step makes room for the changes that it keeps, and for each update, first (`reserve` in `view/src/maintain/tidy.rs`).
It may evict 4,096 results, and two more for each that it changes. After that, a result that would grow goes instead. The scripts now peak at 47% with no other key lost, and at 98%.

**What is left.** A newcomer, or a row that many pages show and that grows, is in memory before the step sees it. Its room is still made in slices, since hits would wait otherwise.
A first version reserved for newcomers too. That took the room of memos, and failed `memos_take_room_from_resident_results_only_if_their_keys_come_back`.

**Test.** `crates/sim/tests/sim/ceilings.rs`.

**Cost.** A write that overfills a node waits for its evictions, at about 5 µs each by the earlier measurement. It was not timed again. Other steps only compare sizes.
