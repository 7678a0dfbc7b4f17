# Coming back with an old or empty disk

Raft assumes that a replica remembers its votes and acknowledgements. A restored backup does not, and
cannot tell. `raft` also panics if a leader believes that a follower holds more than it does. The rules
that we ended with are at the top of `crates/replica/src/recovery.rs`.

## Options (reasoned)

- **A new id for each boot**, rejoining as a learner. That is several membership changes for every
  restart, and no help when all replicas restart, since nobody can commit them.
- **Recover from a leader that a quorum has confirmed since the restart.** This was the plan, and it is
  unsafe with five voters. A candidate holds our forgotten vote; a voter confirms the old leader, and then
  votes for the candidate; we help the old leader commit; the candidate wins without that entry.
- **Chosen: a boot number on every message, and a committed entry as the confirmation.** The voter
  above now holds an entry that the candidate lacks. When too few replicas are left to commit that entry,
  a survey of all members tells the others which terms and logs they may support.

Two details came from arguing against the survey. It must reach anyone who could hold our forgotten vote,
so voters leave by way of being learners, and learners are asked too. And a removed replica keeps the last
membership that it knew, or three former founders could found their group a second time.

## Tests

Seeded storms crash, pause and cut off nodes, delay and duplicate messages, move groups, and swap in old
and empty disks, under load, against one shared history. Four rules can be waived in tests, and a test
fails without each. The five-voter story above is only reasoned. Testing found these, all since fixed:

- A replica with a disk from when it was the only voter elected itself, and forked the history. It had
  waited 500 ms to hear from others, which is less than their election timeout.
- After a full restart, the best log belonged to a learner that did not know that its promotion had
  committed (one storm in 1,400). Hearing of a membership now commits its entry.
- The best log was some terms behind, and its pre-votes were dropped rather than refused, so it never
  learnt the term (two storms in 5,400).
- After a full restart, a group waited for a report from a learner that had left. The storms missed this,
  since they reopened every replica that they removed; whole-cluster tests found it. A membership's
  commit is now saved, and a removed replica still reports.

## The price

- A restarted replica cannot help while another is missing, a dead learner included. [Below](#a-live-majority) is what
  can be done about that.
- A lone voter has no members to survey. A shard's also surveys the nodes that the placement names, which is current,
  since its node has just joined. The sequencer's waits for its charter's voters and every `--join` peer. See
  the next section for why one of them always knows.

## A disk from when the cluster was one node

A cluster began as one node whose `--join` named only itself, and grew to three. That node was then given its old disk
while the others were paused for 4 s. It acknowledged a write, and the cluster had two histories. All that protected it
was a wait of 1.2 s for somebody to call.

To that node, the disk, the command line and the silence are exactly those of a one-node cluster that restarts. So
either that cluster does not restart by itself, or something outside the disk must differ. The options (reasoned):

- **Wait longer.** Any wait loses to a longer partition.
- **Notice that the disk is a copy**, by inode numbers or a file kept elsewhere. A snapshot of the volume or the machine
  keeps both.
- **Let new nodes join, but give them no replicas.** They would hold epochs that the old disk then makes again.
- **Chosen: the only voter admits only nodes that its `--join` names.** The command line is what outlives a disk. The second
  voter is therefore on it, records the growth before it votes, and is asked at every start that looks solitary.

It is not enough that `--join` names *somebody*. The named node could be cut off while others take the sequencer's seats,
and would later confirm, in good faith, that the cluster is one node. So nobody else is admitted, and no shard grows,
until the sequencer has its second voter. The price is one restart of the first node.

### If `--join` goes back too

That left one way to fork: take the second node out of `--join` again, which only logged an error. Worse, once the two histories
met, Raft took their entries for the same, since they had the same terms and indexes. It cannot be closed entirely. A machine that is
rolled back whole and hears nobody *is* a cluster of one that was restored, to any test that it can make. So we narrowed it to that:

- **The grown cluster's first node refuses to run** with no other in its `--join`. The disk and the command line must now go back together.
- **A start that nobody witnessed leaves a random mark**, which the cluster inherits when it grows (`fleet/src/solo.rs`). A disk
  with a mark that the grown cluster lacks is a second history. It stops at the first contact, and notes on its disk that it must not start again.
- **Such a start hears only greetings from other nodes.** Otherwise a lookup that was queued in a paused node would be answered from
  the wrong history before the greeting arrived.

We also weighed refusing *every* disk from before the growth, which needs no marks; but an old disk that never ran is harmless, and
catches up today. Never growing a cluster of one would change nothing: the old machine would still answer at the old address.

## A live majority

With one machine of three dead, a clean restart of a second stopped the cluster until the dead one returned. So did a power
cut from which four of five came back. Every shard had a majority with good disks, and nothing served.

The difficulty is one story. A is cut off for a second; B and C elect C and commit a write; C dies, and B comes back on
yesterday's disk. To A and B that looks exactly like C dying and B crashing. So no rule can resume after a *crash* and
also be safe against an old disk. The options (reasoned):

| option | why not, or why |
| --- | --- |
| Mark the disk at a clean stop. | An old copy has the mark too. |
| Trust A's lease: B cannot have voted so soon. | Safety would rest on clocks. |
| Take a dead member's vote away, so that A and B are the whole group. | If C was only cut off, and the cut moves to A, then B and C cannot serve, as they can now. |
| Let four of the sequencer's five voters end a survey, and check each shard against the cut. | It is safe against one old disk, but the present rule is safe against two, and a late fifth node would give that up. A shard could also lose `local` writes, and C could return with entries that it has applied and the others have replaced. |
| **Chosen: a farewell**, kept in the leader's memory. | A follower that stops on purpose falls silent first, so the leader *knows* that it promised nothing more. Its next boot needs only that leader's report, whatever disk it has. |
| **Chosen for the rest: `tributary resume`.** | The operator supplies the one fact that the nodes cannot: these disks are not copies. That makes it plain Raft, so the missing node may return. |

The first draft of the farewell had two holes, both found by arguing against it. A boot in between could recover through
another leader, make promises and be rolled back, and a farewell could be delayed past such a boot. The rules that close them
are in `crates/replica/src/replica/farewell.rs`; two scripted stories lose a write when the first is waived. Another does when the second
is. A farewell is for groups of up to three voters, since with five a barrier can be committed without that leader, as a fourth story shows.

The older way out, an empty node at the missing one's address, needed that address and a promise that the old node would
never run again. `resume` needs neither.

**`resume` at first refused a shard that a split had just made.** Its state was in the store and it had no log yet, which is also what
a half-lost disk looks like. But a log is lost whole or from some time on, never for one group. So a newborn without one now counts
as damaged only if the node's whole log was blank at this boot, or another group's did not meet the store.

## When a majority have lost their data

At first the group carried on from the best log, and acknowledged writes vanished without a word. Now the survey does
not end if that log is short of the shard's place in the cut. The cut alone is not enough (reasoned): two disks of three
take the sequencer's majority too, and the survivor's cut is then as old as its shards. Nothing stands above the
sequencer, so it stops if most of its voters are blank, even though the survivor may have everything. Shards cannot use
that rule, since a child of a split rightly has blank voters.

The override is a flag and not a command, because without a sequencer no node has joined to take one. With it, a
shard's leader pads its log up to the cut, or every read would wait for entries that no longer exist.

## Erasing a replica

The placement learns of a group's voters from its leader, and so can be behind. Erasing on its word lost a write
([bugs-found](bugs-found.md)). The options were:

- **Wait until the group has been healthy for a while.** The first fix. It trusted a timer, and waiting for `up` could
  deadlock, since a spare parent keeps its node from opening the child.
- **Have the sequencer remember every node that a move named**, until a later report lacks it (reasoned). A leader with
  an old goal can still promote the node after that report, so reports would have to say which goal they had seen.
- **Chosen: the spare asks the group** for a committed entry at or past the end of its own log, as of which it has no
  seat. The argument is in `crates/replica/src/replica/release.rs`, and needs no freshness. Only the parent's own members
  have to answer, and they wait only for older ancestors, so there is no cycle.
