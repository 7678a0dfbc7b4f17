# A crash while another node is down

A restarted replica [asks every member](recovery.md), since a boot that its disk has forgotten may have committed entries with any of them. So one dead node and one crash
stopped their shards until an operator came, although the third replica nearly always had everything. It only could not prove that.

## Options

**Three machines alone cannot prove it.** In one run A is cut off, B and C acknowledge a write, C dies, and B returns on an old disk. In another, nothing was written. A and B see the same in both.
So either B and C may not go on without A, or disks are trusted, or someone else must know.

| option | heals | price |
| --- | --- | --- |
| Unseat the silent voter, so that every majority has both of the others | a later crash | If the silent one returns as another fails, two healthy nodes of three are stuck. |
| *Reseating*: go on from the best log that reaches the sequencer's cut, above a fence | also two faults at once | It gives up committed entries that were not published. Replies, lookups, refusals, tenancies, splits and changes of seats must each be made safe against that. |
| **Pledges**: the two promise to deal only with each other, and the sequencer records a withdrawal | a later crash | If the silent one returns as another fails, the shard waits for one more tick and one epoch. |
| A mark in memory, with the kernel's boot id | a crash of only the process, on three nodes too | A snapshot of a whole virtual machine brings the mark along. |

Pledges were chosen because no committed entry is ever given up, so nothing above Raft has to change. The rules are in `replica/src/replica/pact.rs`. Reseating is not built, and the mark became [vouchers](vouchers.md), which were removed for just that reason.
A pledge is for one set of seats. A split's child starts with none, and its leader gives one like any other.

Two nodes with `--role voter` give three stores a sequencer that outlasts both faults. A cluster of three gives no pledges, since nobody would be left to ask about them.

## What no pledge heals

- A crash beside a dead node in a cluster of three or four, and a restart of all with one missing.
- A crash before the pledge is given, which takes up to three ticks after the first fault, or before the last restart has caught up.
- A crash while a shard has four voters, for the moment in which a replica is replaced.

A pledge cannot be withdrawn while its holder is missing and the sequencer is being rebuilt, so that rebuild waits for the holder.

## Checks

An abstract model has three boots, two pledges, a change of seats, and messages that are lost, late or repeated. It holds in all 469,484 states, and fails without any one of nine rules.
Its first version failed with all of them. It had left out that a pledge names the end of its giver's log, which is what covers the promises made *before* it.

[The simulator](../crates/sim/tests/sim/pacts.rs) crashes each of a shard's replicas on its own disk, an old one and an empty one, and catches three planted bugs. None of those lost a write,
since a survey is still held against the cut. The tests see them by the reason that the shard gives for waiting.

## What went wrong

- A new leader pledged only at its first tick. On real processes a write was acknowledged before that, and a crash just then stopped the shard in three runs of three. It now pledges as soon as it knows the third to be lost, and writes resumed in 0.2 s on each kind of disk.
- Reading found two ways to hang: a sequencer of three voters pledged too, and so could not record its own withdrawal; and a replica kept turning away a leader that it took for a learner.
- One upheaval in 400 left a node recovering for good. It was in a later term than its leader, and said so only once, since repeated acknowledgements were withheld at the time. A pledge can turn that one message away.
  The first guess, a late rejection, seemed right because its fix made the seed pass. It had only changed the schedule: switched on *after* the hang, it freed nothing, and the true fix did.
