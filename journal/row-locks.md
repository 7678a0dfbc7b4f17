# Row locks that wait

Until `bbb366f` a lock blocked nobody, and the commit checked that no other holder had come between. That
kept the tables right, but two holders could both read "unpaid", and 16% of contended transactions failed.
`bbb366f` is also the last release with `courtesy.rs`, which made winners give way to whoever kept losing.
This file is about the shards' half: `shard/src/locks/` at the leader, and `shard/src/client/locks/`.

The aims: waits in order, one victim for each deadlock, locks that outlast a hand-over, a split and a
crash, and no cost to a write that meets no lock. All choices below are *reasoned* unless they have a figure.

## Where locks live

| option | a lock costs | after a crash | |
| --- | --- | --- | --- |
| Each lock in the shard's log | two entries, each synced on a majority | nothing to do | Every `UPDATE` in a transaction would wait for a disk. |
| Only in the leader's memory | a round trip | The new leader cannot know who holds what, so *every* write waits out a lease. | It breaks the aim for failover. |
| **In memory, with the leases in the log** | a round trip, and one entry for a node's first lock in a table in two seconds | The new leader waits for just the nodes that are listed, and only in their tables. | Chosen. |

A node's lease at one shard is a *tenancy*. Logging it also settles two things that memory alone left open.
A deposed leader cannot take a lock away, since it cannot log the tenancy's end. And a holder that lost its lock cannot
claim it back from the next leader, which finds no such tenancy. A split's child inherits the list, so a
split is a failover for half the keys, and has almost no code of its own.

A lease is 4 s: a node has to renew an advisory lock through an election, and it stops trusting it 0.4 s early.
Only advisory locks rest on clocks, and only their renewals go through the log. So a node has two tenancies at a shard, one for each kind.
The one for rows ends after 0.4 s of silence if its node counts as down, disowns it when the leader asks, or refuses that call,
since its holders are stopped at their commits. A new leader gives it 0.2 s. [What led to that](bugs/locks-stalled-writers-after-a-fault.md).

## Stopping a holder that has lost its lock

The old check, "nobody has disturbed this row since", fails whenever a leader is new or a shard has split. So it would have turned every
hand-over into `40001`s. Instead each write shows a *pass* to every shard where its writer holds a lock, and
the leader refuses it unless the tenancy stands. The end of a tenancy is an entry in the same log, so one of the two is first.

The price: a transaction that locks on one shard and writes on another is a write across shards, and so is
each write of a session that keeps an advisory lock elsewhere. Trusting the node's clock would avoid that, but a write that is
delayed on its way could then land after the next holder's.

## Writes that take no lock

| option | why not |
| --- | --- |
| Park the write at the leader | A request is one entry, with one id, for many sessions' writes. A parked write would also need its own cancelling, timeouts and place in deadlocks. |
| Refuse it, and have it take an ordinary lock | Each would hold the row for a whole write, and later ones would queue behind those. One `FOR UPDATE` would leave a hot counter in a convoy for as long as the load lasted. |
| **Refuse it, and have it take the lock *in passing*** | Chosen. That conflicts with holders as usual, but not with other blind writes, so all that waited go together and the queue empties. |

The refusal is logged with the write. We first meant to reuse the mark for a late write, and to
tell the two apart in the reply. But a repeated request is answered from the log, where the reason would be gone.

A shard with no tenancies does not look at a write's ops. One with some does a hash lookup for each op, and
hashes keys only in the tables where somebody has locks.

## From when a granted row may be read

Waiting for all that the leader has proposed is simplest, but on a busy shard each lock would then take an
epoch, even of a cold row. So the leader notes the last proposal for each of 4,096 slots of keys (`horizon.rs`), and a grant
waits for that one only. The next holder is chosen as soon as the last lets go, and waits for the epoch on its own node.

## Deadlocks

| option | why not |
| --- | --- |
| Wound-wait or wait-die | They fail transactions that are in no cycle, which a driver that never retries would see. |
| One detector, at the sequencer | Every wait would go to the one node that we try to keep idle. |
| **Each waiter follows the chain itself** | Chosen. It starts after 100 ms, or 25 if the waiter holds a lock, so most waits cost nothing. |

A waiter follows only older waits, so just the one that closed a cycle finds it. It looks twice before it gives up.
First come, first served makes cycles that PostgreSQL does not have, where one waits only behind another waiter. That one is let past the queue, and nobody fails.

We missed a second kind at first. `TRUNCATE` waits for a table on every shard, and gets some before others. A holder that it waited for then
wanted a row on one of those, and got `40P01`. Now such a waiter gives back its shards and asks again, if they are all that is in the way.

Many keys are tried on all their shards at once. At the first that is busy, the later ones are given back before the
wait begins. Keeping them would save a round trip, but two statements with the same `ORDER BY` could then deadlock.

## What was checked

1,500 contested seeds of [the simulator](../crates/sim/README.md) passed, with about 23,000 faults. It catches four planted bugs: a grant before the last write
shows, a new leader that awaits no claims, a lost lock that commits, and an advisory lock that outlives its lease.
A scripted story found that a new leader let the last node to claim jump the queue, since its waits came after its claims.
