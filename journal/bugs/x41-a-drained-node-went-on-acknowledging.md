# In front of a PostgreSQL, a node that was drained while cut off went on acknowledging commits

**How it showed.** A node was cut off, drained by way of another, and left running. It acknowledged a commit. The rest then lost PostgreSQL, and their
caches answered without that commit. A machine whose name another had taken did the same.

**Cause.** Caches are served through an outage only if [every member agrees](x40-caches-lacked-acknowledged-commits.md). Such a process is no member,
and no node can tell it so. To the rest it looks like a dead machine, and to itself like the last node that is running.

**Fix.** It commits nothing without PostgreSQL, so that is where it is told. The comment on the publication is a *roll* of the nodes that are retired,
and of the epoch at which each node last started (`follow/src/freshness/roll.rs`).

- A commit that the caches lack is acknowledged only if the sequencer, or else the roll, has since said that this process is a member.
- No outage is served without a process until it has been struck off the roll, and a barrier has then passed.

So whatever it acknowledges was committed before it was struck off, and the caches have that. Entries are only ever added or raised, so a process that is struck off
cannot put itself back. The roll is written again for each lineage, since a new publication or a promoted standby may lack it.

Two simpler rules were passed over. If a node acknowledged nothing without the sequencer, the last one that is running would take no writes, though PostgreSQL is well.
If the rest waited for the word of every node that was ever drained, replacing one dead machine would end reads in outages for good.

A node that starts *during* an outage can strike off nobody. Each member still believes it if all agreed when it started, until that member reaches PostgreSQL. What an earlier process of its
name commits is then hidden only while every member is cut off from a PostgreSQL that is running, which is [the case that stays open](x40-caches-lacked-acknowledged-commits.md).

**Attempts to break it** found five faults, each with a test in the same file as those below.

| fault | fix | test |
| --- | --- | --- |
| A new process that had struck off nobody believed itself, if it had been slow to join. It served an outage without a commit that the machine it replaced had acknowledged. | Such a process is believed only after all nodes have agreed in this outage. | `no_outage_is_served_by_a_machine_that_could_not_strike_off_the_one_it_replaced` |
| An administrator's own comment erased the roll for good. So could putting PostgreSQL back to a snapshot. | Each node checks the roll whenever the follower starts, and the follower starts again if the roll has shrunk. | `a_roll_that_is_lost_to_another_comment_is_written_again` |
| A process that started between `unfollow` and `follow` never struck off the one before it. | It does so unless the catalog was still new when it started. | `a_machine_that_is_replaced_between_two_followings_acknowledges_no_commit` |
| After `unfollow`, a node that was cut off had no PostgreSQL to ask, and ended each session that committed. | It asks the session's. | `a_session_that_outlives_the_following_commits_through_the_last_node` |
| Epochs go back with the cluster's disks, and the roll then refused a member that was cut off. | A process that the sequencer confirms puts itself back, above every earlier one. That is the one entry that is ever taken back. | `a_member_is_not_held_to_the_roll_of_a_history_that_is_lost` |

**A roll that was lost admitted everybody,** until it was written again. A process that had been struck off then acknowledged commits, which an outage could hide.
Now every node enters itself, and a process is admitted only if the roll has its name, on the publication that it last knew as a member. A name is put on the roll only by the sequencer's word,
so a roll that has it has lost no strike of it. A publication that Tributary's role has never been able to comment on needs no entry.
Nor does a member that PostgreSQL has refused the comment, as an event trigger can. At first that was overlooked, and the last node's commits ended their sessions.

A promoted standby or a snapshot may have an older roll instead. That was checked only when the follower started, which it cannot on a standby that refuses replication.
Now a member also checks as soon as it reaches a server that has started anew, and serves no outage on the old strikes meanwhile. While *no* member reaches that server, a process that is struck off
cannot tell it from a restart beside dead nodes, and is admitted. That is [the case that stays open](x40-caches-lacked-acknowledged-commits.md). To refuse would stop the last node's commits after any restart of PostgreSQL.

Two clusters on one database, an event trigger that logs the `COMMENT`, and a PostgreSQL that was put back to a snapshot did no harm.

One suspicion comes from reading, and was not reproduced. A process that PostgreSQL has refused the comment needs no entry until it next writes one. If it is then cut off, the refusal is lifted, it is
struck off and the comment is lost, it is admitted until the roll is written again.

**Test.** In `crates/tributary/tests/process/follow/roll.rs`: `a_node_that_is_drained_while_it_is_cut_off_acknowledges_no_commit`,
`a_machine_that_is_replaced_while_it_is_cut_off_acknowledges_no_commit`, `a_roll_that_is_lost_with_the_publication_is_written_again` and
`no_outage_is_served_without_a_node_that_could_not_be_struck_off`. `a_drain_and_a_restart_stop_neither_the_last_nodes_commits_nor_reads_in_an_outage` holds what worked before.
For the lost roll, `a_node_that_is_struck_off_acknowledges_no_commit_while_the_roll_is_lost` and `a_strike_that_a_promoted_standby_lacks_is_written_again_once_a_member_reaches_it`.
The three that begin with `the_last_node_commits` hold what worked before that.
`a_roll_that_is_lost_before_the_follower_has_seen_it_is_written_again` is for the second check. `failover.rs` promotes synchronous and asynchronous standbys under the caches, and found nothing.

**Cost.** A commit that the caches lack also waits for one answer from the sequencer. A node that is cut off asks PostgreSQL instead, on a connection of its own. With 40 writers
on such a node that was one connection a second, and the median commit took 1.002 s, as before. If it cannot log in for five seconds, as when PostgreSQL has no connection to spare,
the commit is made and its session ends. So it is if Tributary's role may not read `pg_description`.
Each node connects twice more when it starts, when the follower does, and when a node is retired. The follower reads the comment with each probe.
A node that is cut off acknowledges no commit if the comment or the publication is lost meanwhile, by `unfollow` too, or if it is new and had not yet entered itself.
Once a node has restarted, joined or left, an outage that begins before the roll is checked, or before the next barrier, is not served. That goes for one just after a restart of PostgreSQL too.
Nor is any after a restart or a drain, if Tributary's role does not own the publication. The nodes log that. No message or stored format has changed.

**Since.** The roll is gone, with the reads that needed it: see [x40](x40-caches-lacked-acknowledged-commits.md).
