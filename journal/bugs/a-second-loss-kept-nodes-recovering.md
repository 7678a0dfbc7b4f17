# After a second accepted loss, nodes never came up

**How it showed.** A cluster of seven had been started with `--accept-data-loss` before. All three disks of one shard were then emptied, and that loss was accepted too. The shard started again
and took writes, but two of its three nodes were still `recovering` a minute later, and no node was safe to stop.

**Cause.** Each start of all nodes under the flag leaps to a far later term. The blank replica leapt from its own term, and so fell short of the one that the sequencer had for the shard. Its followers
measured their logs against that, and seemed to lag for good.

**Fix.** A shard's leap at an accepted loss starts from the term that the shard is known to have reached, if that is later (`replica/src/replica/fork.rs`).

**Test.** `crates/sim/tests/sim/losses.rs`: `a_shard_that_starts_again_empty_after_earlier_losses_has_all_its_nodes_come_up`.

**Cost.** None.
