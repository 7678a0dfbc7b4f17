# In front of a PostgreSQL, caches lacked commits that another node had acknowledged

**How it showed.** A commit through a node that was cut off from the others was answered at once, and a healthy node then lacked it. And while
most nodes could not reach PostgreSQL, they served old rows although the rest went on taking commits. With a writer and two readers on each of
three nodes, through 18 partitions, pauses, kills and outages, 12,571 of 129,957 reads lacked a commit that had been acknowledged before they began.

**Cause.** Two guesses. A node that was 1.5 s behind took it that every lease had ended, though it might be the only one that was late.
And a majority decided that PostgreSQL was gone, without asking what had been acknowledged meanwhile, or just before.

**Fix.** A lease counts only while most of the sequencer's voters have it in a register. A commit waits out the second unless most of them say that
none is held. A read without a lease needs a promise from every member: an epoch that shows all that it has acknowledged, and will for a
second. A commit that an outage catches ends its session unacknowledged, since to acknowledge it would stop all such reads.
A node that is out of touch holds its commits even if it knows of no cache, and the first cache is not read until every node has heard of it or is out of touch.
The same run then had no such read in 118,021, and all its readers were served through each of the six outages in which no node was harmed.

Two more ways were found in attacking that. A node that woke from a pause took the old news in its sockets for being in touch, and acknowledged a commit
that the first cache lacked. And once the last cache was dropped, commits stopped waiting, though a node that had just been cut off still read it.
Each gave a stale read three times in three. Now a node without a lease or a cache needs most voters to have said within the second that they have none either,
and commits go on waiting for a second after the last cache has gone (`freshness/cacheless.rs`).
The fix had also ended readers' sessions in an outage that came within two seconds of another, six times in eight, because a reply at the end of the first
still counted as a sign of PostgreSQL. That is now forgotten once the caches are current.

A member that was drained took its acknowledged commits with it, and the rest then served an outage without them. And a node that joined stopped
all reads, since it cannot tell that it never ran before: an emptied disk looks the same. Both are now for the node that asks to settle. It knows until when
its epoch shows all that anyone acknowledged, by a barrier or by promises. It takes a promise from a node that has forgotten its past only if that
started before then, and any at all only if the last member to leave did so before then. A refusal no longer cancels promises that still hold.
Last, a node that was paused for the whole life of the last cache did not know to wait after it had gone. The follower now answers no barrier, and
a voter that knew the cache gives no word, until every node has heard of that or lost its lease. Nodes also note each change of the catalog, having overlooked a cache that lasted under 0.2 s.

A drained node is retired once it is silent, though it may only be cut off. It then acknowledged a commit that the rest served an outage without, in both of two runs.
[A roll in PostgreSQL](x41-a-drained-node-went-on-acknowledging.md) has since settled that, and the part of this that rested on a barrier alone.

**What is left.** While PostgreSQL is running but cut off from every node, caches lack what is written straight to it. Such an answer is whole, goes only forward and has every commit
that a member acknowledged, but it is over a second old. If a process is replaced meanwhile, or that PostgreSQL has gone back to before it was struck off, what that process acknowledges counts as written straight to it.
That has since been closed: see the end.

**Why no fix keeps reads through an outage.** A node can go only by what it receives. For each way in which PostgreSQL stops, there is one in which it goes on committing, and
the nodes receive the same. The last two rows were tried on PostgreSQL 15.

| the nodes receive | PostgreSQL has stopped | PostgreSQL goes on committing |
| --- | --- | --- |
| nothing | Its machine has died. | Packets are dropped. |
| closed connections, and then refusals | It was killed. | A proxy in front of it has died, as in the script. |
| `57P01`, and then refusals | It was shut down. | It was restarted on another port, as for maintenance. Or its sessions were ended, behind a firewall that rejects new ones. |

So in each row either both runs are served, and the second is stale, or neither is. To serve only after a refusal, or only after `57P01`, would give up crashes and leave the bug in the rows
below. Even the last row cannot be kept: a notice of shutdown says that PostgreSQL is stopping, and not that it stays stopped. The only rule with no stale answer serves no outage at all, and
`caches_come_back_after_each_loss` requires an answer three seconds after a shutdown.

Nor can PostgreSQL help, as it does with the roll. A node asks before it acknowledges, and PostgreSQL's own clients ask nobody. It would have to stop committing once it has lost
the nodes, as it does for a synchronous standby. That would make its commits depend on the caches, which following promises never to do. So this stays a known issue.

**Why every member, and not most.** A member that is dead looks to the rest like one that is cut off from them and still has PostgreSQL. To that one,
the rest look dead. So either it acknowledges no commit, or they serve no outage without it. The first would stop all writes through the last node
that is running, though PostgreSQL is well and commits them. The second takes two faults at once, and costs only reads that PostgreSQL could not answer either.

`tributary.monotonic_reads = off` has nothing to fix. An uncached read may show any commit so far, so a cached one after it must wait for the stream
or risk being older, and skipping that wait is all that the setting does. It is off only for those who ask, and their own writes still show.

**Test.** In `crates/tributary/tests/process/follow/`: `a_node_that_alone_is_late_waits_out_the_leases_of_the_others`,
`an_outage_does_not_hide_a_commit_that_was_acknowledged_before_it`, `most_nodes_do_not_decide_that_postgresql_is_gone_while_one_is_silent`,
`a_commit_through_the_one_link_that_is_left_ends_reads_without_a_lease` and `a_commit_that_an_outage_catches_is_either_read_or_not_acknowledged`.
For the first cache and the last, `a_node_that_has_not_heard_of_the_first_cache_holds_its_commits` and
`a_commit_waits_out_the_leases_although_the_last_cache_has_just_gone`, and `a_node_that_slept_through_the_last_cache_waits_out_the_leases`.
For members that come and go, `an_outage_does_not_hide_the_commit_of_a_node_that_has_left`, `an_outage_does_not_hide_the_commit_of_a_node_that_has_restarted`
and `an_outage_does_not_hide_the_commit_of_a_drained_node_that_is_cut_off`, and in `freshness/outage.rs`,
`a_node_that_joins_in_an_outage_is_believed_if_the_rest_agreed_when_it_started`.
For two outages, in the same file, `a_reply_at_the_end_of_one_outage_does_not_stop_reads_in_the_next`.
`commits_do_not_wait_out_leases_that_nobody_holds`, in `freshness/mod.rs`, runs the register in simulated time.
`only_a_session_that_asks_may_go_back_and_never_behind_its_own_write` holds the setting to its limits.

**Cost.** Each commit through a node that cannot reach most voters waits a second, and so may those in a node's first second or the one after an outage.
Caches are not served through an outage if a node is down, is cut off or takes over a second to be restarted too, or if they were already lacking an acknowledged commit.
For a second after the last cache has gone, relayed reads wait as commits do.
Each node sends each voter five small messages a second, or ten while there is no cache.
`follow.enter`, `follow.vacancy`, `follow.promise` and `follow.cacheless` replace the request `follow.reach`.

**Closed, with n4.** All of the above narrowed a rule that cannot be kept: nothing tells a PostgreSQL that has stopped from one that is cut off, so caches
lacked direct writes and ignored a `REVOKE`. The promises and the roll are gone, with their 750 lines and tests; `bbb366f` is the last commit that has them.
A node with no lease now answers only a session that has set `tributary.max_staleness`, and only while both the caches and the session's vetting are younger than that.

`/readyz` fails when the node has no lease and cannot reach PostgreSQL. Failing it for lag alone would take every node out of service at once after one
large transaction, although all can relay. The tests are in `crates/tributary/tests/process/follow/outage.rs`.
The history check now fails any read that is over a second behind PostgreSQL. With `--fault cut-postgres`, `bbb366f` fails that.

**Who tried to break it, and how.** A reviewer who had not written the fix ran strict and tolerant readers and a pool of writers on three nodes, with the nodes' own lease in place. PostgreSQL was cut off, or fell silent,
or one, two or all nodes were paused, each with a `REVOKE`. No strict read was over 0.1 s old or missed an acknowledged commit. Sessions that were allowed 2 s and 3 s were at most 1.1 s and 2.1 s behind, in rows and in rights.

**The last cache, again.** `a_node_that_slept_through_the_last_cache_waits_out_the_leases` failed now and then. It read nothing: it required a commit to take 800 ms, from when the only lease was
following's, of a second. A node now also needs the sequencer's lease, of 250 ms, so a commit may go on sooner. The test mostly passed because the follower's own change of the catalog waited until the stopped
node was called down. With the sequencer's leader as the stopped or the sleeping node, or with a late `DROP CACHE`, the commit took 480 to 710 ms in eight runs of twelve, and the stopped node's next read was right in all.

Looking for that found a real hole. A node waited for a second after the last cache only if it had *seen* that cache. One that had not, and got a lease from a follower that had not heard of the drop,
held no commit while a node with late frames still read the cache. `commits_are_held_while_any_node_could_read_the_last_cache`, in `freshness/mod.rs`, shows it in simulated time.
The rule is now that a commit skips its wait only on a node that holds the sequencer's lease, and whose catalog has no cache and has settled. That replaces the voters' word and `freshness/cacheless.rs`, which `249d4acf` last has.
Both tests of processes now read from the stopped node, and time nothing.
