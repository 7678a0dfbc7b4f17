# The simulator's oracle, and replay

**Problem.** To check a read against its query "at its epoch", the checker must know the epoch of
every write. A session knows only an upper bound, and nothing at all after `40003`, a lost
connection or a `local` commit. Those are the writes that faults produce.

**Options** (all reasoned).

- Search over which unknown writes had applied. A partition leaves twenty of them open, and the
  search doubles with each.
- A hook in the shards that reports each apply. Exact, but test code in the hottest path, and it
  would be believed when it was wrong.
- Watch the change logs from outside, and match what they say against what clients meant to write.

We chose the last. Clients hold the rows that they write, so a change has one possible author. For
contended counters, each open write adds its own power of two to a second column. The change log is
not trusted: a change with no author fails the run, as does a read that disagrees with it.

The first observer assumed that it could always get every frame. In 4 of 4,400 seeds a frame was
committed, reached no running node, and passed retention before the cluster was back. The observer
now compares whole tables to get past such a gap, and counts the reads that it could not check.

**Replay.** Tokio's `watch` wakes its receivers in a random order, and seeding that takes
`--cfg tokio_unstable` for the whole build. `host::watch` wraps it with one ordered wait list
instead.

**Seeds are poor regression tests.** Any change to a timer or a message reorders every run, so each
fix has a scripted test, unless it failed so many seeds that the standing 300 must hit it.

**Planted bugs** sit behind one function that is the constant `false` without their feature. The
simulator enables the feature only for its tests, because as a plain dependency it would have been
unified into every release build of the workspace. Skipped recovery went unnoticed in 40 seeds of
independent faults. With a fault that loses a disk while the only other replica in reach lags, 4 of
100 seeds failed.

A script that counted upqueries around each read of one key was wrong: a gateway that adopts a hot
key fills it in the background. It now reads each key once, and demands the exact count.

Four scripts assumed that every fill is admitted at once, at its owner. When admission changed, they
kept their assertions but now read cold keys twice, let fills settle, and use five nodes.

## Long runs

Some failures of the long runs were the simulated operator's. Three runs in about 20,000 ended with "a drain does not end". Two were read in full, and in both the
cluster was right. The simulated operator had drained a machine that was not running, went on counting
it, and then ordered a drain that would have left fewer nodes than replicas. It now leaves such a machine
out of the count until it has joined anew. The limit on a drain is unchanged.

Of the next 100,000 runs, one waited for ever for a node to join. That node had been drained and started
again, and was retired just after the faults ended. It stopped, as it should, asking to be started anew, and
the simulated operator no longer started anything. It now does, and the node must then join within the same limit.

One of the 20,000 gave a wrong answer, from a bug in opening split shards: see [the list](bugs-found.md). With the fix,
the same schedule opens them in order and passes. It had no scripted test when it was fixed.

## What the special seeds catch

With the fix for a sum that drifted in a crowd taken out, 2 of the first 600 cramped seeds failed. With a cell found by its hash alone, 19 of the first 40 did.
With a newcomer's arrears wanted by hash alone, 3 of the first 1,300 belated ones failed.
