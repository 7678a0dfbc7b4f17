# The lease

A read on any node now shows every acknowledged write. Before, a write stopped waiting for a silent node after 40 to 160 ms, and that node might not know.
Warnings, pledges, trailing, absences, laggards and burdens narrowed the gap. `bbb366f` is the last release with them. `epoch/src/lease/mod.rs` has the rules and the argument.

## The options

| who keeps the leases | why not |
| --- | --- |
| nobody: every read asks the root | A hit would take a round trip, and then a majority's. |
| the root | Hits would stop at each election, which lasts longer than a lease. A draft in which voters only stood in during one missed a write in one of 2,709 runs of a model. |
| the voters, with a number for each lease | It held in 5,000 runs of that model. But a new root has to learn or replace every number, and each node's reply differs. |
| **the voters, with one roll for all** | Chosen. A roll is a bit for each node, and is the same message for every voter. A voter notes a floor when a node comes back onto it, which does the number's job. |

Renewals do not follow the relay tree. Each level would have added its own wait for a batch, and a relay's death would have cost its whole subtree their renewals just when writes were waiting for them.
One level of *deputies*, one for 16 ids, is enough: at 1,000 nodes a voter answers about 800 calls a second, where it would have answered 12,500 (reasoned). A deputy says how long it held a plea,
so that time is not lost from the lease.

## Whom a write waits for

Our first plan ended the lease of any node that lagged by a parent's patience. That would have cost the nodes below a dead relay their leases, and every node its own beside a very large write.
The voters already know who is alive, on a lane that no frame can fill. So **a node that keeps renewing is waited for**, for up to 3 s, and one that does not is dropped when its lease runs out.
That one rule took the place of laggards and of the parents' half of burdens. The same knowledge tells a dead relay's children to move, 160 to 240 ms after its last renewal instead of 350 to 450.

Two things had to stay. A node's own views still get a respite over a very large write, or its hits would wait. And a node that outlasts the 3 s gets only 250 ms for the next half minute: without that,
one node behind a narrow link stopped all writes for 3.2 s at every large one. We first called such a node slow instead, but a cluster of under five calls nobody slow.
A node whose link is known to be narrow says in its pleas that it is not worth a wait, as does one that has no lease left to lose.

## Reads without a lease

They first went through the sequencer's log, as a searching write's question does, which needed no new message. But the sequencer has one command in flight, so on a network with 240 ms round trips
those questions held up the epochs, and writes timed out. With disks that took 2 s, it no longer found the time to mark a node down. The root now answers once a majority has noted a roll (`floor.rs`).

## What it costs

Simulated, with 1 to 2 ms each way:

| | before | after |
| --- | --- | --- |
| writes' wait for a node that has died | 160 ms, or 40 on 40 nodes | under 300 ms, for a relay too; up to 340 if it pleaded through a deputy |
| writes' p99 on 40 nodes, of which one stalls for 120 ms in each second | 67 ms, and a pool could miss them | 144 ms |
| messages from an idle leaf, each second | 10 | 22.5, or 12.5 more for each further voter in a cluster of up to 16 |
| hits that waited through an election or a relay's death, on 3, 12, 40 and 400 nodes | all below the relay | none |

On real processes (3 and 12 nodes, a debug build, a busy machine, eight writers), we killed or paused the root or a relay six times. None of 58,000 hits was refused or stale or had to ask, and the slowest took 12 ms.
Writes waited 0.29 and 0.39 s for a relay. Three nodes on two cores kept their leases beside 18 costly queries at a time and an `INSERT` of 200,000 rows.

We expected `epoch` to shrink. `Relay` went from 31 fields to 25, but the crate grew by about a hundred lines: the lease has three parties where the warnings had two.

A hit reads `CLOCK_BOOTTIME` once, at `Execute`. Once for each look at the sockets would be cheaper still, but is wrong: a request can arrive between the look and the read.

## On a slow network

[On 1,000 nodes](tenth-of-the-target.md) a fifth had no lease, and an epoch took 2.5 s to settle. We blamed the lapses. But a lapsed lease holds a write up for only 250 ms, and in the two generators' logs that we read, most writes were visible within about a second.
The 2.5 s is close to the 3 s for which a node that *keeps* renewing was waited for, and of a thousand, one is always behind. So longer leases alone would probably have made it worse. Three things changed, all only beyond 16 nodes:

- **Each node asks for its own length** (`length.rs`): eight ticks, or eight times its renewals' worst recent delay, from 250 to 750 ms. Its patience with its deputy follows, and so does the silence that sends its children to another relay.
  With one length in the roll, a healthy node's death would have cost as much as a congested one's. The roll has only the longest, which a voter with no record must assume.
- **The 3 s are shared among the nodes:** 1.2 s on 40, and 350 ms from 138 up, except beside a very large write. With the longest lease, a laggard then costs a write 1.1 s. Its own reads pay, by asking the root.
- **A node with a long lease waits longer for the frames that it fetches.** It used to ask all five voters for the same megabyte soon after its parent, and again each second. Sockets to the slowest machine had 3.7 MB queued.

Renewals and frames already had connections of their own. The queue that they shared with replies was the network's, so we send less, and gave nothing priority.

Simulated, 48 nodes with 40 to 70 ms each way now lose no lease, and none goes round its deputy (`sim/tests/sim/congestion.rs`). The three changes were not measured apart, or on real machines.

## For what comes next

- **Failover in 400 ms.** A dead root's lease runs out during the election, so its successor waits one round of the voters and no more. That round can overlap the first epoch.
  A voter with no record says that a whole lease is left, counted from its first roll. That costs 250 ms only if it is needed for the majority.
- **A cache node** is an ordinary holder. To say goodbye it need only stop renewing and then tell the voters, which is not built: a clean stop costs writes as much as a death. It should not be a deputy in its first minute.
- **Every node without a lease asks the root directly**, once for each batch of its reads. If many are without one, their deputies should ask for them.
- **A site** would be a roll of its own.
- The root looks at every holder for each account that reaches it. With digests it should do so once in a tick.

## What it rests on

A voter extends a lease only while its replica has the voters that the roll names, and says that a whole lease is left when they change. So a change of seats can make a few reads ask the root.
Two processes under one address are told apart by the host's boots, and not by the lease.
