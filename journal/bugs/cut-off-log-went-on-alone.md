# A better log that was cut off went on alone beside its voters

**How it showed.** In the simulator, after `--accept-data-loss` and `tributary resume`. The node with [the best log and no vote](last-copy-released-itself.md) was cut off
in the seconds after the resume. The voters went on without it and took a write, and it made itself leader too. When it returned with the higher term, the voters stopped with `Two histories`.

**Cause.** A shard was restarted without every node's answer once any replica gave way and had been resumed. The best log's own replica counted, and it always answers itself.

**Fix.** The one that gives way must have a worse log than another that has answered (`is_urged`, in `fleet/src/salvage.rs`).

**Still open.** The node can be cut off after the voters' last answer, and before they hear from it as leader. To close that they would have to promise to wait for it, however long it is away.

**Test.** `crates/sim/tests/sim/leftovers.rs`: `a_better_log_that_is_cut_off_after_a_resume_does_not_go_on_alone`.
For what is open, `a_better_log_that_is_cut_off_just_as_it_goes_on_alone_is_the_only_leader` is expected to fail.
