# Changes that a result had put off needed a shard that was lost since

**Found by** an outside test of lost shards (nb7).

**How it showed.** A join's 100 keys each got a few rows while nobody read them. Seconds later half of the shards were lost, and nearly all of those keys were refused and evicted.

**Cause.** A result that is not being read is parked, and took its changes only at its next read, however much later. Their lookups then failed.

**Fix.** After a change, the maintainer of a node in a cluster goes round its results, and catches up the parked ones in the background (`view/src/maintain/rounds.rs`). A round begins within half a second.

**What is left.** A shard that is lost before the round has come still costs such a key. Closing that gap would make every write wait for every result that it touches.
Rounds also pass over the caches with which a node is thrifty, and results that have to be computed afresh after a very large write.

**Test.** `crates/sim/tests/sim/holders.rs`: `results_that_nobody_reads_take_their_changes_while_they_can`.

**Cost.** Rounds are rationed to a fiftieth of the threads' time, by the steps' measured prices, after a burst of 250 ms for each thread. Their lookups cost other nodes too. Throughput was not measured.
