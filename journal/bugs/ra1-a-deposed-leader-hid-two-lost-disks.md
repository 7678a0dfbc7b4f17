# ra1: a deposed leader hid that two disks of three were gone

**Who found it.** An outside test of the core under faults.

**How it showed.** The sequencer's leader was cut off, the other two nodes acknowledged a write, and both restarted empty. The cut healed before the old leader had stepped down. Every node came `up` and took writes, without the row. The cluster should have stopped.

**Cause.** The sequencer's only evidence of a loss is that most of its voters are blank. A blank replica took entries from any leader, so the two were no longer blank when they reported.

**Fix.** A blank replica of the sequencer takes no entries and no snapshot until its survey has ended, or until a leader has committed its barrier, which a deposed one cannot. Reporting that the disk was blank at boot would have changed the protocol, and one more restart would have hidden it again. Shards need no such rule: their evidence is a term and an index, which an old log does not reach.

**Test.** `a_deposed_leader_does_not_hide_that_the_others_have_lost_their_disks`, in the replica's tests, which also runs with the rule waived. `a_blank_replica_that_can_end_no_survey_is_filled_by_a_leader_with_a_majority` guards the way back.

**Cost.** A blank replica of the sequencer may start to catch up a tick later. Two of three that are emptied while their leader still leads now fare as they would a second later, even if it had every write, since nothing tells the two cases apart.
A test of the fix showed that: the cluster used to be whole within a second, and now waits for `--accept-data-loss`. The fix stays, since a silent loss is worse.
