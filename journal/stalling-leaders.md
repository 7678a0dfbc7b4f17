# A leader that keeps standing still

[One judge](one-judge.md) has since replaced this.

**Problem.** The history check's `stutter` pauses a node for 20 to 300 ms at a time, with about 30 ms between. In 4 of 52 such
faults, some shard took no write for 2 to 5 s, where the limit is 2.

**Our first guess was locks:** a write across shards from that node would hold its rows while the node slept. We did not
trace that, since it cannot be the whole cause. One run that failed had no migrations, so nothing locked the rows that were probed.
What all runs had was a paused *leader*. Its followers wait 600 ms before they stand for election, and it is never silent for that long.
A write needs it awake to propose, to commit and to report, so each step can wait out a pause. The probes give up after 500 ms, and
whether one got through was luck. The sequencer does call a node slow, but only after about 3 s, and only in a cluster of five or more.

## Options (reasoned)

- **Shorter election timeouts.** They would have to be under 200 ms, which one busy moment exceeds. And the node would get its shards
  back as soon as it answered.
- **Followers depose a leader whose heartbeats are uneven.** They cannot tell its pauses from their own, or from the network's.
- **Have the sequencer call it slow sooner.** The sequencer may be that node, and among three there is no standard to compare with.
- **Chosen: the node notices by itself** (`replica/src/stalls.rs`). Its own ticks come late, which needs no standard and no message.
  It hands over what it leads, as it does when it stops, and tells the others not to hand anything back for 5 s.

One long pause does not count, since an election deals with that and it says nothing about the next. On a machine so busy that every
node stalls, none is a better heir than the leader, and nothing moves.

## What it changed

Each run was 150 s of `stutter`, on a machine at a load of 80 to 150. The figure is how long it took until every shard had acknowledged a write.

| | before (release build) | after (debug build) |
| --- | --- | --- |
| 3 nodes, seed 60032: median, worst | 0.84 s, **2.05 s** | 0.87 s, 1.23 s |
| 5 nodes, seed 62005 | 0.46 s, **2.50 s** (`4b0f97e`) | 0.72 s, 1.28 s |

The median did not improve. The node needs two or three pauses to be sure, and the hand-over takes one or two more.
