# Evicting one large cache blocked the hits of every other

**How it showed.** With two million results in one cache, `EVICT CACHE` or `DROP CACHE` stopped the readers of another cache's
resident count for five seconds, and some of them got `40001`.

**Cause.** The maintainer freed all its victims in one piece, so `done` stood still, and every hit became a fill once a write had settled.
That fill's flight then stayed open in the stalled maintainer's queue, and later readers waited for its end although it was too old for them.
The maintainer also visited every result in one piece at any change of the catalog, for a lost cell or source, to halve counts, to make room,
to find the ends of a sparse table, and whenever a table grew.

**Fix.** A cache's results share one flag, and are dead once it is set (`view/src/maintain/cohorts.rs`). They are freed in slices between steps, as
all the other work is done (`tidy.rs`). Dead pages may keep a stale cell alive meanwhile. So a lost cell is marked, no page that shows it can be read,
and nothing that depends on a lost cell or source is let in until the last such page has gone. Tables grow a piece at a time (`tables.rs`).
A resident key's fill is no longer offered, and no reader waits long for an offer to be taken (`view/src/serve/filler.rs`).

**Test.** `crates/sim/tests/sim/slices.rs`, above all `writes_and_hits_go_on_while_a_large_cache_is_freed`, and
`herds.rs`, `no_reader_waits_for_a_maintainer_that_is_held_still`. Seeds with low thresholds free one result at a time.

**Cost.** Memory comes back over the seconds after an eviction, and may be over the budget for a few slices. Each result takes about 16 bytes more.
After a source's changes were lost, its caches keep nothing new until their dead results are freed.
