# A ranking that was being dropped lacked the reader's own write

**How it showed.** On ten nodes, a connection gave a post the best score while another ran `DROP CACHE`. Its next read showed the ranking from before.

**Cause.** Among more than eight nodes, a gatherer hands out one window of a ranking for a second, and each caller rolls it to its own epoch by the
frames between. Those are silent about a source once it is dropped. Mirrors checked for that, and this path did not.

**Fix.** Every roll checks that its source still exists, once it has the frames that it needs (`shard/src/client/lookup.rs`, `check_heard`). If it
does not, a ranking is read from the shards, which answer exactly or refuse.

**Test.** `sim/tests/sim/rolls.rs`, `a_gathered_window_is_not_rolled_past_the_drop_of_its_source`.
