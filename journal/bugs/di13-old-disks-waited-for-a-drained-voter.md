# di13: old disks of the sequencer waited for a voter that had been drained

**Who found it.** An outside review of disks and recovery.

**How it showed.** Every node ran, and the cluster waited for one that no longer existed.

**Cause.** A survey knew only the seats in its own group's logs.

**Fix.** A voter that waits asks the other nodes for a later state (`Inquest::find_leavers`). If that lacks one of its voters, and all of today's voters and a majority of every shard have answered, it stops waiting for that one. Its reports tell the other replicas.

**Test.** `a_sequencer_on_old_disks_does_not_wait_for_a_voter_that_was_drained_since`, which was an expected failure.

**What is left.** If most of the old disks' voters have left, those disks elect nobody. Emptying them ends that.

**Cost.** Only a voter that is waiting asks, five times a second.
