# Beside a lost shard, keys that needed nothing from it were evicted

**How it showed.** With two of five nodes dead, posts were inserted on the healthy shards only. After 14 s, 21 of 100 resident lists of the newest posts were refused.

**Cause.** A window that had merely grown long was read again from its index. That failed on the lost shard, and the failure evicted the result.
Two more lookups could do the same. A job in the background read all of its page's decorations again. And all of a source's cells were looked up in one batch,
so one lost shard failed the cells of all.

**Fix.** A long window picks a last row, and drops the rows after it (`view/src/dataflow/top.rs`). If its input keeps state for those rows, it first tries to
read a narrower window, and trims if that fails or takes 250 ms. Decorations are read again in the same optional way (`maintain/job.rs`). Cells are looked up
by shard (`cell_steps.rs`). None of the 100 is refused now.

**Test.** `crates/sim/tests/sim/loads.rs`: `a_long_window_needs_no_shard`, `a_long_window_of_a_join_needs_no_shard`. The operators' model fails half of the optional lookups.

**Cost.** While a shard is lost, a join may keep state for rows that are no longer held. It counts against `--cache-memory`.
