# di5, di6, di7, di8, di11, fd5: moves never ended, or stopped a shard

**Who found it.** An outside review of disks and recovery.

**How it showed.** A drain that counted on a dead node never ended, and blocked repair (di5, di6). Nor did a move whose target was drained (di7) or had no room (di8). A shard stopped for good when a dead
replica's successor died just as it got its vote, and `resume` reported success (di11).

**Cause.** A move was called off only if its newcomer had long been down. A replacement went through four voters.

**Fix.** The drain of a running node counts only running ones. `Planner::must_call_off` gives up a move whose newcomer is leaving, or that replaces a live replica beside a dead one. A newcomer that takes too long is
passed over if another can be had, and its group gets twice as long next time (`fleet/src/moves.rs`). A dead voter loses its vote before its successor, which has caught up by then, gets one.
`resume` lists stopped shards, and fails.

At first such a node got no replica at all for a while. A test of that fix (fd5) found shards left on two replicas for minutes, so it is now the last resort of a repair.

**Test.** The last four in `fleet/src/placement/tests.rs`, `a_running_node_is_not_drained_onto_a_dead_one` in `fleet`, and `a_dead_voter_loses_its_vote_before_its_successor_gets_one` in `replica`.

**The rest.** If a node died after a drain had been accepted, repair waited for a new node. `drain --cancel` now takes the drain back, and a `drain` that is waiting says so
(`a_drain_is_called_off_so_that_its_node_can_replace_a_dead_one`).

The simulator's *recoveries* found di11 again at their first run. A node that was drained within two seconds of its death did not yet count as dead, so its shard went through four voters. A leader now takes no step
while it cannot tell. Two deaths within the same few tenths of a second of a move still stop the shard until one of the two returns.

**Why that is open.** Between a move's two steps a group has four voters, so it stops if both the leaver and the newcomer die. Nothing is lost. We weighed three ways, and built none:

- Unseating the leaver first leaves two voters for as long, and then *one* death stops the group.
- The two that stay could finish the step alone. They cannot tell that from a partition in which they are half of four, unless commits need two of four and elections three. An entry would then be on two disks of which one may be old, and the
  three that elect need not have it.
- A joint change survives this pair, but stops if a stayer dies with either of them. It also breaks the rule that successive memberships differ in one node, on which recovery rests.

A group of three stops at any two deaths in any case. The expected failure is `a_group_outlives_both_ends_of_a_move`, in `replica`.

**Cost.** A replica that takes over four times `--rebuild-after` to copy (20 s to 10 minutes) is begun again elsewhere. That is unmeasured, and at most triples its time.
