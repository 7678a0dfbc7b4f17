# A rig for one of forty

**The problem.** [On forty servers](where-the-time-goes.md) a count took 10 ms, hits drained away, and a read cost 108 µs of CPU. Three nodes showed none of it,
so none of it was fixed. Forty machines can be had once in a while, and a change has to be tried ten times an hour. `tributary bench forty` is the answer, and
[its page](../crates/bench/FORTY.md) says what it runs and what it does not show.

## What differs on forty, and how the rig gets it

| on forty | the options | chosen, and why |
| --- | --- | --- |
| A node has 3/40 of the replicas, and owns 1/40 of the keys. | A cache node; a store that is given no shard; the role `voter` once the sequencer's five seats are taken. | A voter. A cache node owns no key for 60 s and then a quarter, in mid-run, and keeps a mirror only if its own lookups pay for it. A store is given shards. A voter owns nothing, ever, and mirrors as a store does. (Reasoned from the code.) |
| Over 16 nodes, frames come through a relay, the tick is 10 ms, and only waiters are told what has settled. | A flag that lowers `flat_nodes`; idle nodes. | Idle nodes, since the rig has to drive builds that have no such flag. Thirteen cost half a core together. They get too little storage cache for a mirror. |
| Some node is always late. | One neighbour that stalls; several. | Six. One that loses much is called slow and is no longer waited for, and one that loses little seldom holds up an epoch. Only two of 17 can be called slow for complaints, so the rest go on holding up the others, as on forty. |
| A round trip takes 2 ms. | `netem`, which not every kernel has and which needs privileges; a proxy. | A proxy at each node's advertised address. Tokio's timers round up to a millisecond, so it uses the generator's `timerfd`. It reports the delay that it really gave: 2.1 ms, and 4.7 at p99, where the machines had 2.1 and 4. |
| The cluster takes 40 times a node's writes. | Replaying frames; real writes. | Real writes to three stores, in the same model as the reads, so every answer is judged. They are in proportion to the node's threads. |
| Loading takes minutes. | `--skip-load`; a copy. | A copy of the stopped stores, with their tables hard-linked. `--skip-load` leaves the model incomplete, so little could be checked. Starting takes 3 s in place of 45. |

## Calibrating it

All at `8c35c5ac`, on four cores of a busy machine, with one thread and 5,000 requests a second. Each row is one run.

| | a count's p50, ms | slowest p99 | write p50, p99 | hits of comment pages, before stalls |
| --- | --- | --- | --- | --- |
| forty machines, the median one | 10 | 39 | 92, 202 | 64% |
| no stalls | 0.3 to 0.7 | 14 to 16 | 51 to 58, 78 to 91 | |
| losses of 73, 33, 20, 10 and 10%, and 4 MiB for results | 4.1 | 41 | 66, 149 | 78% |
| 73, 40, 33, 33, 20 and 20%, and 2 MiB | 6.9 | 43 | 82, 162 | 62% |
| **73, 40, 40, 33, 33 and 20%, and 2 MiB** | 7.3 | 44 | 88, 159 | 54% |

So the losses were fitted to the writes' latency and the count's p50, and are no evidence of their own. The machines' were like them: four to six lost much of their time, and the worst 73%.

**What went wrong.**

- **The measured node was called slow with no fault at all,** in two runs of five, about 4 s after it had started. It then had no lease for 30 s, and every read took 12 ms.
  The likely cause is that a node without mirrors is late with its views, and idle neighbours set a strict standard. The others' writes now begin only once it has had time to seed, and the run waits for its lease.
- **Three shards cost the stores 1.14 cores, and one shard 0.9.** On two cores, beside half a core of neighbours, that is the difference between a queue and none. So the default is one.
- **The first runs had a p50 of a second.** Compilers at idle priority took half of each core, because the kernel groups processes by session, and priority counts only within a group.
