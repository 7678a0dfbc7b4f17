# A cache with the clock took an expired row for padding, or failed at every read (co6, co7, co8, co9)

**Found by** an outside review of the clock.

**How it showed.** Over `LEFT JOIN bans … AND ends > now()`, a cache listed a banned user as free (co6), and `array_agg(DISTINCT …)` took in a null (co7). Every read got `XX001` if the query
used nothing of its comparison (co8), or aggregated an array column over a period (co9).

**Cause.** A held row that has expired is turned into padding, even if another row matches. That was allowed beneath any condition, and into any aggregate that ignores repeats. A plan without hidden
columns wrote no tail for its reader. The parts of a group were an array of arrays, which could be encoded but not decoded.

**Fix.** `plan/src/clock/padding.rs` lets spare padding through only where the form of the expression proves it harmless. Any other such cache gets `0A000`, and needs `NOT EXISTS`, a `FILTER` or a `clock_tick`.
A sliding plan always has a hidden column. A row decodes with arrays two deep.
When a node starts, it plans again each stored cache whose sliding is not proved (`gateway/src/session/replan.rs`, tested by `crates/node/tests/sessions/slides.rs`). One that would now be refused
stays, and is right, but misses at every read. [qc3](qc3-older-plans-were-trusted.md) holds its reads back until then.

**Test.** `crates/node/tests/fuzz/alike/clocks.sql`, and the seeded fuzzer `crates/node/tests/fuzz/nested.rs`, which nests joins, filters, subqueries and aggregates against the uncached query.
Its 600 queries gave 71 wrong reads before the fix. Afterwards 12,000 others (`FUZZ_SEED=100 FUZZ_QUERIES=12000`), of which 3,470 slid, gave none.

**Cost.** Some caches are refused that were right for the data that they had, such as one of `max(coalesce(price, 0))` with no negative price. Reads of other caches do the same work as before.
