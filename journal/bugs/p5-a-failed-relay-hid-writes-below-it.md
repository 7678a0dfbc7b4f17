# A relay that failed hid acknowledged writes from the healthy nodes below it

**How it showed.** On 12 nodes, one was stopped. The nodes that got their frames through it missed 88 to 108 acknowledged writes each, with no error.

**Cause.** A parent gave up on a silent child, and with it on all below it. Those looked for another parent only after 350 ms, and served meanwhile.
Nobody knew which nodes a *done* spoke for, so the same gap was open for a node that was changing parents, or whose link to its parent was broken.

**Fix.** Each *done* names the nodes that it covers, and the root holds that against the membership (`epoch/src/relay/absences.rs`). It warns a missing node
directly, and by way of a third if the link is suspect. The epoch settles once that node has pledged to trail, or has ignored the warning for as long as any node is waited for.
A node that trails asks the root before each read, and fetches the frames that it lacks, so its hits do not wait for the tree to mend.
One that has no parent for 200 ms is warned even if nothing is written, or it would be marked down and forgotten.
Leases were rejected: with 30 ms of patience they need a heartbeat every 10 ms, and every hit would stop while the sequencer elects.

**Test.** `crates/sim/tests/sim/pools.rs`: `the_nodes_below_a_relay_that_fails_miss_nothing`, `a_relay_that_dies_between_two_writes_hides_neither`,
`the_nodes_below_many_relays_that_die_together_miss_nothing`, `a_node_whose_link_to_its_parent_breaks_misses_nothing`, `a_node_that_trails_answers_from_the_past_once_it_is_cut_off`,
`a_root_or_a_relay_that_is_away_for_any_time_hides_nothing_from_the_others`.

**Cost.** Writes wait 10 ms longer for a node that has died, and up to twice as long as before for a relay. A read takes one more round trip on a node that
was warned, has just started, or has just woken, until about 350 ms after it has caught up. If it is cut off meanwhile, its reads wait that long once.
The peer protocol changes: the pulse, a child's news, and a new message.
