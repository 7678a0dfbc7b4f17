# Nothing told an operator what to do about three dead voters

**How it showed.** With three of the sequencer's five voters dead and every shard's majority alive, all writes stopped. `tributary resume` offered `--disks-are-current`, which
changed nothing, and gave no reason.

**Cause.** Only replicas that had restarted said what they waited for, and the runbook had no section for this case.

**Fix.** `resume` names the voters, and the runbook says to start empty nodes under their names. The sequencer is then rebuilt from the other nodes, and the stand-ins can be drained.

No command removes the voters without their names. They might only be cut off, and would then go on as a second sequencer.

**Test.** `crates/sim/tests/sim/histories.rs`: `three_dead_voters_are_named_and_then_replaced_by_empty_nodes`. Only its check of the reason is new behaviour.
`voters_that_cannot_hear_each_other_after_a_power_cut_go_on_at_the_operators_word` in `operations.rs` shows that restarted voters which cannot reach each other wait as for a missing node, and that `resume` ends that.
