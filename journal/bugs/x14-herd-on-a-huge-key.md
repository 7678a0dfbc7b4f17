# A herd on a key too large to fill was refused

**How it showed.** Ninety readers asked for a thread with 1.2 million votes. One alone was answered, but nearly all of the herd got `40001`.

**Cause.** The fill used up its budget, and each of its readers then ran the query without the cache, by itself. Only a few so large can run at once.

**Fix.** A node runs one such query at a time for a key, or for a key and a snapshot, and all for whom it is recent enough share its rows
(`gateway/src/session/read/unfillable.rs`). An owner also sees its fill to the end, where it used to drop it after two seconds and have its other readers begin again.

**Test.** `crates/sim/tests/sim/herds.rs`, `a_herd_shares_the_reading_of_a_key_that_is_too_large_to_fill`.

**A hole in that fix.** "Recent enough" went by the settled epoch, which a node hears of only after a write has been acknowledged. So a reader could
share rows from before another connection's acknowledged write. It now goes by the epoch that any other read starts at.
The test is `a_shared_reading_without_the_cache_shows_what_others_have_written`.

**Cost.** A reader who needs a later epoch than the running query's waits for it to end, and shares the next.
