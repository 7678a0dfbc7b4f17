# The last copy of a shard erased itself

**How it showed.** A shard's three disks were lost. A fourth node had been leaving it, and its disk still had all 300 rows. After a restart with `--accept-data-loss` the table was empty.

**Cause.** A replica whose own log said that it had lost its seat took that for its release, and was erased as soon as it was opened, with or without the flag.

**Fix.** Only a replica that still has a seat gives a release (`replica/src/replica/release.rs`). So the copy stays until the group is seen to have a later one, and the shard can go on from it.

It was still erased if one voter had an older disk: that one was elected, and 300 of 600 rows were left. Now voters whose logs fall short of the cut give way to a better
log that has no vote, which then [gives them its entries](cut-off-log-went-on-alone.md) (`gives_way`, in `replica/src/replica/inbound.rs`). They know of it only if it reports before their survey ends.

If any node was missing, the runbook's `tributary resume` then ended that wait, and 300 rows were left although the better log was on a running node. Now resumed voters give way for
up to 20 s more, and the better log acts without waiting for the missing (`is_urged`, in `fleet/src/salvage.rs`).

A better log whose node started only after the shard had gone on was erased too. Voters cannot wait for it, since a drained node may never return. Now a replica that asks for its release names
its last committed entry. A member that has leapt since, and has another entry there, says so, and the node stops with `Two histories` and deletes nothing.
A replica of the sequencer names none, since what that loses is rebuilt. At first it did, and its node stopped although no write was missing.

That needed the member's log of that time, and so [did not last](late-log-was-erased-after-a-loss.md).

**Test.** `crates/sim/tests/sim/latecomers.rs`: `a_replica_that_was_being_moved_away_is_enough_to_go_on_from` and `a_replica_that_was_being_moved_away_is_preferred_to_a_voter_with_an_older_disk`.
Also `a_shard_that_is_resumed_without_a_node_still_goes_on_from_the_best_log` and `a_better_log_that_returns_after_the_shard_went_on_without_it_is_not_erased`.
That others still go: `a_spare_that_missed_a_harmless_resume_is_released` and `a_spare_of_a_sequencer_that_has_been_rebuilt_is_released`.

**Cost.** A replica that has moved is erased one round trip later, and not while all of its group's members are out of reach. A shard whose voters give way waits some seconds, and for every node
to answer or for `tributary resume`. What a node says that it holds has two more fields, and a request for a release has a field and a new answer.
