# Reaching shards: lookups, writes and locks

## Lookups

A feed that misses makes about 150 key lookups in four batches, and on three nodes every shard is
local. So a lookup first calls local replicas on the caller's thread, and only what they cannot
answer builds a message, a timer or a boxed future. On the store in memory, in a release build on a
busy machine, a key costs 0.57 µs in a batch of 50 and 0.82 µs alone; an index costs 0.17 µs more.

A remote read is hedged after 10 ms ([or more](wide-fills.md), if all answers are slow), and the slow node is asked last for
[up to a second](miss-path.md#how-long-to-wait-for-an-owner). A node's own
replica, when it is just behind, is one more candidate and is waited for in the same way.

Local reads wait in no queue, so there is no queue whose length says "overloaded". A probe measures
how late its own timer runs while fills are coming, and three probes in a row over 100 ms shed them.
A budget of CPU time was the alternative, but it has to know how many cores it may count on. The
threshold is reasoned, not tuned. (It never fired, and was replaced: see [overload](overload.md).)

## Indexes

An index answers at whatever label it has, and the caller rolls the window forward or backward. The
alternative was to keep old batches readable, which needs undo for seconds instead of for one call.

Rolling and ingestion join a shard's spans of many epochs into one pull. The machine first returned
a span's plain writes and then its prepares. That is right within one epoch and wrong across two, so
a pull now follows the order of the log.

Ingestion is lazy: every 200 ms while the index changes, 250 ms while only the label does, and never
while there are no epochs. An index that falls past retention is rebuilt by giving it a new id, and
its caches too, which reuses the backfill and needs no second way to build one.

## Locks

The leader proposes without looking at locks, and queues what the log says has met one. So the queue
can be lost with the leader and cannot be wrong.

The first version was plain wait-die: a younger prepare is refused, and its gateway backs off and
tries all shards again. Now a retry first queues at the shard where it lost. It holds no lock then,
so it may wait for anyone without a cycle. Simulated, with 32 clients, 12 shards and 1 ms links:

| transfers between | wait-die | queueing where it lost |
| --- | --- | --- |
| 10 accounts | 149/s, p99 368 ms, 11.5 retries each | 271/s, p99 284 ms, 1.3 |
| 100 accounts | 1,226/s, p99 96 ms, 0.8 | 1,335/s, p99 76 ms, 0.4 |
| one hot account and 999 others | 95/s, p99 516 ms, 16.6 | 113/s, p99 325 ms, 0.9 |

Taking every lock in order of shard would need no refusals at all, but a round trip for each shard
while holding locks (reasoned).

## Leaders that say nothing

A paused leader does not reset connections, and a timeout short enough for a failover within a second
would bury a slow disk in repeats. So a call is abandoned when this node hears of another leader,
and its timeout doubles. With one link broken there is no other leader, so the next call goes by way
of a third replica.

## What the tests found

`crates/shard/tests/cluster` runs replicas, the sequencer and shards together under seeded faults.

- In 4 of its first 96 seeds a group never recovered from a restart of all nodes. A voter that was
  moved away had been left in the group as a learner, its node had erased the replica, and recovery
  waited for its report.
- On real processes, with 32 connections making transfers while a node was paused, writes resumed in
  0.4 s but one transaction took 1.6 s. Its call had timed out while queued on a lock, which was
  taken for a broken link, and the detour went by way of the paused node. A timeout now starts a
  detour only if a probe fails too. The simulated case went from 1.65 s to under 0.8 s.
- The runtime swallowed panics in a simulated node's tasks, so an assertion there could not fail a
  test. They now count as that node's failure.
- Seven bugs were planted: no backward roll, a retry under a new id, a refusal on the gateway's own
  timeout, prepares after plain writes in a pull, a debt dropped, a short window not extended, and
  inline changes overtaking a debt. The last went unnoticed, and got a test of its own.
