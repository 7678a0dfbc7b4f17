# Splitting a shard

A cluster begun on three nodes had twelve shards for good, so it could not use more than twelve leaders.

## Options (reasoned)

- **Copy the half through a new group's log.** No key would have two owners if the child sat on other
  nodes, but three nodes have no others. It also needs change capture during the copy.
- **Retire the parent, and start two children.** Ranges never change, but the parent has to outlive the
  split for its change log and its slow followers, which is one more life cycle.
- **Split in place, at one entry of the parent's log.** Chosen. Keys start with their hash, so only the
  shard's own state is written.

## How it works

The sequencer orders a split and names the child. The parent's leader stops taking prepares, waits for
the pending ones, and logs the split. That entry writes the child's state as if it were a snapshot, so
the child's positions go on from the parent's. A report ends at the entry, and the epoch that covers it
adds the child to the cut and the membership together.

| what could go wrong | what prevents it |
| --- | --- |
| A retry applies on both shards | It goes to the parent, which remembers it or logs `Moved`. Only then is it routed anew. |
| An op for every shard misses the child | The parent refuses it unless all of its children take part. |
| A read at an old epoch gets half an answer | The parent refuses keys that it lost, and whole-shard reads from before the split. |
| A scan that moves to newer epochs misses the child | It tracks hashes, and looks up their shards for each page. |
| A scattered source has no hash to be cut by | Each half first fills a copy of its own, in chunks. |
| An index takes the child's change before the parent's | The child's changes are owed while an ancestor's earlier ones are. A backward roll undoes the child first. |
| A source is published that the child lacks | The child counts towards the backfill, and inherits only what the parent had finished. |
| A build is under way | [Both halves go on with it.](bugs/n7-a-split-waited-for-builds.md) |
| A fence passes the parent, but the child has the old catalog | The fence repeats until no new shard appears. |
| The child waits for a founder that is down | It needs no survey where the parent had recovered, since no earlier boot can have met it. |
| A slow or old parent still owns the child's rows | The child is not opened on that node until the parent has caught up. |
| A blank parent replays its past over a child that was there first | It asks for a snapshot from after its last split, and takes no entries before. |
| A follower drops the split unapplied, for a snapshot | Snapshots name their group's splits, and one that is in the log is applied first. |
| The child's log outlives its first state | The store is flushed before the child opens. |

The last four come of sharing one store, and took most of the thought.

## Triggers and placement

A leader reports its shard's size and rate every ten seconds, which costs no epoch. A shard weighs one
unit, plus one for an average size and one for an average load. A replica moves if two nodes differ by
one and a half times its weight: at exactly its weight, noise would move it back. The thresholds are
reasoned, not tuned. (Load has since come to mean [writes alone](connections.md#the-balancer).) A bulk load is even across shards, so the rule for hot shards asks for twice the
share, and not only a rate.

The owner of a cache key took a hash for each live node on every forwarded read. Keys now map to 65,536
slots, whose owners are remembered until a node comes or goes.

## Measured

Once each, with a development build on one machine that was heavily loaded by other work:

- 2.7M Quillhouse rows on three nodes, at 3,000 requests a second: four splits took 0.4 to 0.6 s each,
  as `tributary split` saw them. The slowest write of the run took 0.2 s. Results stayed resident:
  330 evictions in those ten seconds, where the whole run averaged 41 a second.
- The history check's `grow` went from 3 nodes and 6 shards to 12 and 24 in under a minute, and every
  promise held. Whether throughput follows was not measured, since the nodes shared their cores.

## What the tests found

Eight of the rules were switched off in turn. Five failed a scripted story, and the other three got
stories of their own.

- The simulator's bulk write chose its rows by the current shard map, so after a split it expected a
  `DELETE` to remove other rows than it had loaded (seeds 6 and 140). It now goes by the first map.
- Seed 715 gave a stale count. Splits were not the cause: a view that ended a long step as it began
  was taken to be unchanged within it.
- Seed 105 found a sequencer that led on with a slow disk, at one epoch in 2.5 s. A leader now hands
  over in that case.

## Not done

Shards never merge, and always split in the middle of their hashes. Reads at epochs before a split are
refused, though the child could answer many of them.
