# ad3, di13: open

**Who found them.** Outside reviews of the admitted limits, and of disks and recovery.

## ad3: a grown cluster's first node, put back with its old `--join`

It runs by itself while the others cannot be heard, and acknowledges writes that are lost. Its disk, its command line and all that it hears are the same as at any restart of a cluster that never grew. So it must
do the same in both. Either no cluster of one restarts without an operator, or none may grow in place. Both break what works today, and neither helps with a disk from an earlier release.

**Test.** `a_first_node_that_is_put_back_with_its_old_join_does_not_run_by_itself` in `fleet`, an expected failure.

## di13: old disks of the sequencer wait for a voter that was drained

A survey knows only the seats in its own group's logs. The fix would be to excuse a seat that the witnesses' later state has retired. That has not been tried. Starting an empty node at the old address, or `resume`, ends the wait.

**Test.** `a_sequencer_on_old_disks_does_not_wait_for_a_voter_that_was_drained_since` in the simulator, an expected failure.
