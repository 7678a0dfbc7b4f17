# One write made many watches costly, and silenced the others

**Found by** an outside stress test (wa1), after [the first fix](st2-one-clients-watches-silenced-the-others.md).

**How it showed.** Six connections watched 250 searches each, over no rows. One `UPDATE` gave every search 40,000 rows. A watcher of another table heard of its change after 10.3 s, and the node took 1,398 MiB with `--cache-memory 128MiB`.

**Cause.** Looks were admitted by what their cache's looks had taken before. So 1,024 began as cheap ones, all on the watcher's own task, and each held its rows.

**Fix.** Nothing is predicted from the cache any more (`view/src/watch/queue.rs`). A look is tried, and dropped at its first pause after 3 ms of work. Its key then waits in one lane for costly looks, of which four run at once.
A cache has four trials under way, and more only while they end cheaply after waiting for a peer, as in TCP's slow start. Cost is now known by key, so a cheap key no longer waits behind the costly ones of its own cache.
The same script hears in under 0.1 s, and the node takes 307 MiB, against 272 if nobody watches those rows (one run each, unoptimized build).

**Rejected.** Letting a cache go on once one look has ended cheaply at the new epoch: the first key may be in a section that the write hardly touched. Only moving a long look off the task: that leaves the memory.

**Test.** `crates/sim/tests/sim/watchers.rs`: told after 202 looks without the fix, and within 120 with it.

**Cost.** A burst of cheap looks at remote keys takes seven more round trips to reach its full width. A key that turns costly wastes one trial.
