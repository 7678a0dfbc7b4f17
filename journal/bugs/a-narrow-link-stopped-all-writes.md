# One node behind a narrow link made all writes time out

**How it showed.** In the simulator, one of three nodes had 5 kB/s and led nothing. With 30 writers on the others, nearly every write failed for 20 s, until that node was marked down.

**Cause.** It [set the pace](x12-overload-made-results-stale.md), and was waited for as long as it took some epoch every four seconds, however old that epoch was. Writers that timed out sent more, so it fell further behind.

**Fix.** The wait goes by the age of the first epoch that the node lacks (`epoch/src/relay/laggards.rs`). That may reach four seconds. A node that is further behind holds up nobody.

**Test.** `crates/sim/tests/sim/paces.rs`: `writes_go_on_without_a_node_whose_link_is_too_narrow_for_them`.

**Cost.** The reads of a node that is left behind wait for it to catch up, or get `40001`, until it counts as cut off. Under such load it soon does, with or without this fix, and then answers from the past.

**A first version let go too soon.** After one long wait it allowed only two seconds, since a write that searches waits twice. But a node that is let go falls behind without bound.
With 650 writers whose every batch took a node three seconds, its lag went from 0.95 s to 22 s, although no write had been failing.
The test is `writes_wait_for_a_node_that_takes_seconds_over_every_batch`.

## Searches timed out

**How it showed.** While each epoch was held for between two and a half and four seconds, a write that searches timed out. A narrow link does that if the writes only just fill it.

**Cause.** It waited twice for an epoch to settle: for the one that it searches at, and then for its own.

**Fix.** A write that is its own transaction tells its client nothing before the second wait, which covers the first. So it searches as soon as its node has the epoch (`Caller::confirm_unsettled`).
A statement in a transaction still waits, but only once, and `COMMIT` has a timeout of its own.

**Test.** `pools.rs` and `paces.rs`: `a_write_that_searches_gets_through_while_each_epoch_is_held_for_seconds`. `a_write_that_changes_nothing_tells_of_no_epoch_before_all_nodes_show_it` checks that an error or a count of 0 waits too.

**Cost.** If such a write is refused, its session is at an epoch that may not have settled, as after a `local` write.

## The narrow node led

**How it showed.** A leader sends each write to its followers, and the sequencer's takes every report and sends every frame. If that was more than its link carried, those writes timed out for as long as it lasted.
Enough heartbeats got through for it to stay, and if it was deposed, it was soon handed its groups back.

**Cause.** Nothing compared links. Slow commits do not show whose fault they are: a large write on a narrow network looks the same, and there [elections were a bug](a-large-write-caused-elections.md).

**Fix.** A leader that a running follower keeps waiting for 400 ms takes a *sounding* (`replica/src/soundings.rs`). It times echoes of 2 to 512 KiB until one takes half a second more than its way does,
and then two followers time the same between themselves. If they are sixteen times as quick, twice in a row, the node is *narrow*. It then counts as [stalling](../stalling-leaders.md), so it hands over
and gets nothing back. If its followers are too late for a hand-over, it steps down. It sounds again every 30 s, until they are less than four times as quick.

Three drafts were wrong. Timing only commits missed the sequencer's leader, whose link was filled by one follower's reports while the other answered at once. Timing the whole echo took a long way for a
narrow one. And one small echo between the followers can pass as a burst, so they must keep their rate up over larger ones.

A review found a fourth mistake. In a cluster so large that [seldom-used calls go by a third node](../../crates/host/src/onward.rs), echoes did too, and measured that node's link. They now go directly
(`a_sounding_is_never_casual`, in `crates/host/tests/peers.rs`).

**Test.** `paces.rs`: `writes_go_on_without_a_leader_whose_link_is_too_narrow_for_them`. `narrows.rs` has either kind of leader, a link that widens, a narrow node that alone can lead, a narrow follower, and a network that is narrow everywhere.
In the simulator the node makes way after about three seconds, and only writes of the first two fail.

Three processes were also run for 45 s, with 1 Mbit/s out of the sequencer's leader. There were 52 elections and 800 writes before, and 4 and 1,189 after (one run of each, the second in a debug build).
With 1 Mbit/s for all three, or 20 Mbit/s for all of five under large writes, no sounding found a node narrow.

**Still open.** It takes longer than the 2 s in which writes resume after a death. A link that echoes 512 KiB in half a second beside its work is never narrow, however much is written. Nor is a node
whose groups have fewer than three replicas. Two narrow nodes are [now both found](../quick-failover.md#two-narrow-links), but a shard that has replicas on both still times out: `writes_go_on_without_two_narrow_nodes_of_five` is the expected failure. In the simulator no node was found narrow under jitter of up to 600 ms or beside a follower
that kept pausing. One was, in one of six runs in which every node's tasks stalled for up to 900 ms, which cost some fifty elections in any case.

**Cost.** There is a fifth lane, and two new messages. A node of an earlier version answers neither, and nothing then changes. A sounding sends up to 700 KB each way over two links, at first every 5 s and then every 30 s,
while any follower is late. A narrow node stands for election 2 s later than others, even if only it can win, and until its next sounding even if its link has widened.
