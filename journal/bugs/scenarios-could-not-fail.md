# The scenarios could not fail

**How it showed.** `crash`, `lost-sequencer`, `overload` and `memory` ended well whatever bars they missed, and the last three had no test.

**Cause.** Most bars are about time, so all were only reported.

**Fix.** Each has [bars that count](../../crates/bench/SCENARIOS.md#firm-bars), and missing one fails the command. With 2 MiB for results, a flood got hundreds of reads of the watched keys refused,
and with 8 or 256 MiB none. Some had been evicted: in a run with 147 such refusals, the 300 keys missed 475 times and were filled 305 times more. So that bar fails the command only if nothing was evicted.
(Others were [still on another node](a-key-was-refused-while-another-node-had-it.md), which was a bug.)
That is rare in `crash` and `lost-sequencer`, which fill the memory, so their tests demand the bar themselves.

**Test.** `crates/tributary/tests/process/bench.rs`: `writes_and_hits_go_on_without_the_sequencers_leader`, `a_flood_takes_no_more_than_the_budget`, `a_flood_gets_no_resident_key_refused`,
`results_of_ten_times_the_budget_are_served_within_it`, and `a_crash_and_a_lost_shard_give_no_wrong_answer`.
