# A better log that was cut off went on alone beside its voters

**How it showed.** In the simulator, after `--accept-data-loss` and `tributary resume`. The node with [the best log and no vote](last-copy-released-itself.md) was cut off
in the seconds after the resume. The voters went on without it and took a write, and it made itself leader too. When it returned with the higher term, the voters stopped with `Two histories`.

**Cause.** A shard was restarted without every node's answer once any replica gave way and had been resumed. The best log's own replica counted, and it always answers itself.

**Fix.** The one that gives way must have a worse log than another that has answered (`is_urged`, in `fleet/src/salvage.rs`).

The node could still be cut off after the voters' last answer, and before they heard from it as leader. A promise to wait for it would have stopped the shard for as long as it was away.
So it no longer goes on alone while they may elect. It counts itself as one more voter, is elected by those that give way, and sends them its log. Once they have committed an entry of its term,
it takes its old seat again and they elect one of their own (`replica/src/replica/bequest.rs`). It never serves as leader. If it is cut off before that, they go on in a later term, and it is the one that stops.

**Test.** `crates/sim/tests/sim/latecomers.rs`: `a_better_log_that_is_cut_off_after_a_resume_does_not_go_on_alone`.
Also `a_better_log_that_is_cut_off_just_as_it_goes_on_alone_is_the_only_leader` and `voters_outlast_a_better_log_that_is_cut_off_while_it_gives_them_its_entries`.
That it still gets through: `a_better_log_reaches_the_voters_by_a_slow_snapshot`.

**Cost.** Such a shard serves only once a majority of its voters have the log. If one of them is missing and another can take no entries, since it holds a shard that was split off, it waits for the missing one.
