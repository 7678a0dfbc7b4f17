# One node behind a narrow link made all writes time out

**How it showed.** In the simulator, one of three nodes had 5 kB/s and led nothing. With 30 writers on the others, nearly every write failed for 20 s, until that node was marked down.

**Cause.** It [set the pace](x12-overload-made-results-stale.md), and was waited for as long as it took some epoch every four seconds, however old that epoch was. Writers that timed out sent more, so it fell further behind.

**Fix.** The wait goes by the age of the first epoch that the node lacks (`epoch/src/relay/laggards.rs`). That may reach four seconds. A node that is further behind holds up nobody.

**Test.** `crates/sim/tests/sim/pools.rs`: `writes_go_on_without_a_node_whose_link_is_too_narrow_for_them`.

**Cost.** The reads of a node that is left behind wait for it to catch up, or get `40001`, until it counts as cut off. Under such load it soon does, with or without this fix, and then answers from the past.

**A first version let go too soon.** After one long wait it allowed only two seconds, since a write that searches waits twice. But a node that is let go falls behind without bound.
With 650 writers whose every batch took a node three seconds, its lag went from 0.95 s to 22 s, although no write had been failing.
The test is `writes_wait_for_a_node_that_takes_seconds_over_every_batch`.

**Still open: searches time out** while each epoch is held for between two and a half and four seconds, as they did before. The first version cured that, at the price of stale results.
A narrow link does it too, if the writes only just fill it: at 8,000 bytes a second and 25 writers, 18 writes failed in 40 s, and none under the first version.
Their first wait is for `Cluster::confirmed`, on which much else relies, and was left alone. `a_write_that_searches_gets_through_while_each_epoch_is_held_for_seconds` is the expected failure.

**Still open: the narrow node leads.** A leader sends each write to its followers, and the sequencer's sends each frame. If that is more than its link carries, those writes time out.
Heartbeats have a connection of their own, so no other node need be elected. In the simulator, writes on three nodes still failed after 100 s; on five they went on after 20.
With three processes and 1 Mbit/s from the sequencer's leader, there were elections, but the node came to lead a shard again, and writes failed in 20 of 50 seconds.
`writes_go_on_without_a_leader_whose_link_is_too_narrow_for_them` is the expected failure.

No fix was tried. A leader could resign when its commits are slow, but it cannot tell its own narrow link from a large write on a narrow network, where
[elections were a bug](a-large-write-caused-elections.md). It takes a comparison of the links between the other nodes, and a mark that keeps leadership from coming back.
