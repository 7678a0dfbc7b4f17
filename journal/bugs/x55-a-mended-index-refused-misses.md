# Misses were refused at either end of the mending of an index

**How it showed.** Around large `TRUNCATE`s, with no fault, 5 of 26,650 plain reads got `40001`: "an index is waiting for changes from a shard that it cannot reach". That came with
[keeping keys through a `TRUNCATE`](x55-a-truncate-took-a-caches-keys.md), which has indexes mended.

**Cause.** A replica gave the same answer for an index that it was mending as for one that waits for a lost shard. The reader's node told them apart by whether its own catalog had the spare,
and that need not be the replica's catalog.

**Fix.** The replica says which it is (`shard/src/machine/reader.rs`), and the miss runs uncached. None of 137,499 such reads was then refused.

**Test.** `crates/shard/tests/machine/bounds.rs`: `an_index_that_is_being_mended_sends_its_readers_to_the_tables`. The simulator did not hit the race, so only [real processes](../checks.md) show the whole of it.

**Cost.** A spare is also kept for as long as the replica that is asked about it is mending. No message has changed.
