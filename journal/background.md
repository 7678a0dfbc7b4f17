# One budget for background work

**Problem.** One `COPY` of 400,000 votes, beside traffic at half of the peak, took the reads' p99 from 6 ms to over a second. `CREATE CACHE` on a million rows took it to 38 to 116 ms.
Each kind of background work had a pacer of its own, and only one of them looked at readers:

| work | its pacer at `8c35c5ac` | what it missed |
| --- | --- | --- |
| `COPY` in batches | halved what was in flight if a batch took 200 ms to show | Readers. One batch of 4,000 rows was always in flight, and that alone fills a core. |
| backfills | [a third of the threads](backfill.md), if a write had come since the last step | Readers, and a shard that got no writes. |
| rebuilds, and the first scrub | [rested 50 times as long as it had stood in a worker's line](parcels.md) | Time lost to other threads. Each transfer rested by itself. |
| seeding mirrors | rested for 1 ms, with four seeds at once for each mirror | Everything. |
| adding `UNIQUE` or a foreign key; `COPY` into a table with parents | none | |

All figures are from one-core nodes on a machine that was crowded with compilers, with an open-loop load of the benchmark's mix.

## What a reader's wait is

*First plan:* have each worker time its own line. That sees little. A request waits mostly before the worker looks, because the worker is in another task, or an applying thread has its core.
The gap between two looks shows that while the worker polls. But a worker that loses its core stops polling and sleeps, and to a sleeper a late wake-up looks the same as a burst of requests.

So the kernel says it. Clients' sockets have `SO_TIMESTAMPNS`, and one read in eight is a `recvmsg` (`host/src/workers/arrival.rs`). In a profile, such a read took 2.8 µs and a plain one 2.8.
Data that a `COPY` sends is left out, or a load would give way to itself. So is whatever arrives while its own connection is busy.

The signal is the *mean* wait over 100 ms. The share of requests that waited over some limit was reasoned away: with 64 connections, a saturated node's line is only 1 to 2 ms long, and the rest of the queue is in the client.
A quiet node at 40% of its peak showed 20 to 30 µs. The reads' p99 was 10 to 17 times the mean in nearly every run, so the target of 0.5 ms stands for a p99 of about 5 ms.

## The budget

It is a share of the node's threads, which doubles in 0.4 s while nobody waits, and halves as fast as every 0.1 s under a long queue (`host/src/budget/`). Steps shrink with it.

| choice | the other way, and why not (reasoned) |
| --- | --- |
| A step is charged a **reckoned** cost. | Its measured time is mostly waiting: on forty servers a write takes 90 to 200 ms whatever its size. At the least share, a backfill would have done 300 rows a second. |
| A step **holds nothing** while it runs. | With a window of steps in flight, a load that waits for an election would keep out the rebuild that ends it. |
| Loads and backfills go by the **longest queue in the cluster**, which rides up the relay tree with the attendance and down with the pulse. | An answer from each replica would miss cache nodes, which hear every change. Nodes that are judged slow are left out, or one sick machine would hold all work at its floor. |
| Each kind of work has a **least share**: a tenth, and a half for seeds. | Requests may queue *because* a mirror is missing. |
| With under 40 requests a second everywhere, **nothing waits**. | A prober would slow a load. |

The window of a `COPY` stays. It bounds what is in the shards' queues, which matters most when there are no readers.

## The queues that a client is not in

The first version heard only clients' requests. Two holes showed on reading it again, after one unexplained spell (below). A store behind cache nodes has no clients, so nothing that it suffered slowed a load.
And on a node with spare cores, a load fills the applying thread while no request queues. So each node also reports a *backlog*: half the mean wait of peers' messages, or a twentieth of that of committed entries.
It counts only while some node has clients. Both weights are guesses.

## Tried and dropped

A load at its least share still takes a quiet node's p99 from 0.5 ms to 5, because the applying thread keeps the one core for a tick of the kernel's at a time. Three nodes at 18,000 requests a second, beside a `COPY`:

| | reads' p99, ms | writes' p99, ms | |
| --- | --- | --- | --- |
| as it is | 6.1, 5.1, 5.1; 5.1, 5.1 | 32, 27, 34; 29, 29 | |
| workers ask the kernel for turns of 0.1 ms, so that they get the core when they wake | 12, 13, 19 | 126, 69, 106 | in turn with the first three |
| the same with 0.7 ms | 9.4, 17, 8.6 | 69, 138, 53 | |
| the applying thread [yields every 0.1 ms](giving-way.md) | 32, 16 | 300, 300 | in turn with the last two |
| steps a quarter the size | 5.6, 5.6 | 34, 82 | |

*Wrong guess:* that requests should simply outrank applying. With shorter turns the mean queue did fall in most runs, but a read whose answer has just changed waits for the write, so starving the applier came back to readers.
Smaller steps changed nothing. We take it that the lumps are the indexes' batches, which gather for 200 ms whatever the step.

## A share that could not be spent

A unique index over 8,000 rows did not end in ten seconds beside clients, and a test of faults caught it. At the least share its steps were of 50 rows, and each waited for a whole write across shards.
So a job that goes one step at a time got far less than its share. Unused budget is now saved up for 250 ms, and a step may be as large as the savings.

## What came of it

Three nodes at half of their peak, about 23,500 requests a second, one run each. The new build had a least share of a twentieth, and neither the backlog nor the savings.

| | reads' p99 before, ms | meanwhile | worst second | writes' p50 meanwhile, ms |
| --- | --- | --- | --- | --- |
| `COPY` of 400,000 votes: `8c35c5ac` | 6 | 1,102 | 1,102 | 253 |
| with the budget | 19 | **8.6** | 13 | 16 |
| `CREATE CACHE` on all votes: `8c35c5ac` | 9 | 38 | 63 | 22 |
| with the budget | 5 | **9.4** | 19 | 16 |
| a node back with an empty disk: `8c35c5ac` | 7 | 8.6 | 24 | 16 |
| with the budget | 7 | 126; 4.3 and 5.1 in two runs at 18,000 without polling | 164; 20, 24 | 17 |

- **The price is time.** Beside that load a `COPY` does about 5,000 rows a second, where it did 15,000. The crowded machine alone made requests queue for 0.3 to 0.5 ms, so most runs stayed near the least share. A noisy neighbour will do the same.
- **Rebuilds gained nothing that shows,** and the run with 126 ms was not explained. It was two seconds in which the clients fell behind.
- **A cold start is as it was.** With either build the p99 was under 35 ms from the fourth second on, but for one second at `8c35c5ac`.
- **Without clients, loading is no slower.** The benchmark's load at scale 0.001 took 10.3, 9.3 and 9.5 s before, and 8.7, 8.8 and 8.7 after, in turn. A backfill then keeps two steps in flight.
- On five nodes at half of their peak, the reads within 100 ms during a `COPY` went from 3% to 100% on a quiet machine. With the five on three crowded cores it was 98%, because of one spell of four seconds that a second run did not repeat.

## What is left

- Measure the backlog's weights on nodes of four cores, and behind cache nodes. On one-core nodes it stayed under the clients' own queue, so it changed nothing there.
- A row's cost is reckoned without regard to its table's caches. A vote took about 90 µs where 20 are reckoned, so the least share is really more than a tenth. A costly expression would be further off.
- One node of forty that queues, and is not judged slow, holds every load at its least share.
- Copies from a PostgreSQL spend no budget, and nor does a `COPY` in a transaction.

One more was found by reading, and is not fixed: a seed that waits for the budget can hold up other mirrors' seeds while its feeder is busy.
