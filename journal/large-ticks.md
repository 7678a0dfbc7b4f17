# What a write waits for on forty servers

**The problem.** In [the fourth large run](fourth-large-run.md) a write took 160 to 295 ms, at 14 epochs a second. The aim is 50. With [words](schedule.md) and the control plane on its own thread it took 102 ms at a quarter of the peak:

| its shard | closing, for the first report | waiting for the last commit | committing | showing | the promise |
| --- | --- | --- | --- | --- | --- |
| 15 ms | 8.6 | 2.4 | 8.7 | 30 | 25 |

A bare round trip took 4 to 5 ms on average there, and 9 to 11 at p90. A write makes about seven in a row, and showing waits for the slowest of 33 nodes over four hops. **So 50 ms is out of reach on those machines with two levels.**
The changes below came after that run. Each says how it was judged, and **none has been timed alone on real machines.**

## The tick stretched itself

The tick doubled while the nodes' lateness was over half of it, and that included their views' time for an epoch. A longer tick makes a larger epoch, so it went to its limit of 80 ms and stayed. That was the 70 ms of closing.
Under relays it now goes by the timers' overrun alone, until most nodes are *full*. Then it doubles, and stretches as before.

- *A wrong guess:* full meant under a tenth of idle time. A saturated virtual machine showed an eighth, since stolen time counts as idle. Requests' queueing tells better: 0.3 and 2.2 ms below the peak, and over 20 at it.
- **A longer tick for three full nodes was tried, and is not used.** With one core each, in two turns of 8 s:

  | tick | reads a second | cores at work | until a write is visible: p50, p99, ms |
  | --- | --- | --- | --- |
  | 8 ms | 102,600, 103,800 | 2.65, 2.62 | 15, 26 and 13, 25 |
  | 16 ms | 106,000, 105,600 | 2.65, 2.56 | 22, 35 and 21, 34 |

  That is 3 to 4% of CPU, where an earlier spike had 15% before pages. The generator was at its limit too. To try it again, let `Tempo::review` weigh a flat tree's strain.

## Two closings lost two periods

Each relay learnt when a tick's reports end, so as to be late once in 64 ticks, and so did the root. Among many leaders one is always late, so both ended at their limit of three quarters of the period. A relay's batch then just missed the root's closing.
Relays now pass reports on at most four times a period. The root counts where in the period they come, and closes where the sum of squared waits is least (`epoch/src/relay/closing.rs`). That may be after the next tick has begun.

With this and the shorter promise, writes' p99 among 40 simulated nodes that each stall now and then went from 167 ms to 158, of which the stall is 120.

- *A bug that its unit test found:* no report was to wait over a period, so a closing that had to move later crept there by one report's gap in each tick.

## Views

Reads come to an epoch only a promise after it is ready. So that time is now taken off the views' grace, and its floor of 22 ms is gone. Where views usually take under 2 ms, a node reports an epoch done as it arrives.
A node whose views are late then pays by itself, and only for results that are not pages. The rig's views take 1 ms, so it shows no difference. On forty servers they took 1.5 ms on the median node and 11 on the worst.

## Refusing writes

A shard already refused writes once its reports had waited 2 s. It now also does once an epoch has been here unreleased for 3.75 s, which is longer than any node is waited for. Such writes could only end in doubt.

## A dead node's lease

The root asked the voters every 20 ms whether an awaited node's lease had run out. They now say how long it has left, and the root asks again then. A simulated write beside a death had taken 270 ms, against a test's limit of 266.

*Not explained:* for a while the two stories of a long lease that is taken for a short one missed their planted bug. They catch it again, at every offset, and we did not find which change mattered.

## Seats

The sequencer's seats move off shared machines, and to nodes that are only voters (`fleet/src/placement.rs`). Among six stores or fewer, stores keep theirs.

- *A wrong guess:* a large cluster always needs keepers, so a move could never make that worse. But the first five nodes are two cliques, and need none. That same test had also kept a slow voter from being relieved by most nodes.

## What comes next (reasoned)

1. **One level up to about 64 nodes.** The root now has a thread of its own. It would take four hops and the relays' stalls off each write, perhaps 15 ms. The root would send each frame 39 times, which is about 80 MB a second at the peak.
   Sending only the words directly takes one hop off the promise, for 8,000 small messages a second.
2. **Two commits in flight.** A commit takes nearly a period there, so an epoch often waits for the last.
3. *Words at each tick's expected end,* and not every 5 ms, would save 2.5 ms on average. *Announcing an epoch before it is ready* would overlap showing with the promise, but hold every changed answer whenever the guess is wrong.
