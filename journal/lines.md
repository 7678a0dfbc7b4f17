# A line to each peer

## The problem

[On forty servers](fourth-large-run.md#past-its-peak-the-new-build-collapsed-and-the-old-one-did-not) the three replicas of one shard refused 97% of over 100,000 lookups a second each, and the cluster fell from 1.5M reads a second to 0.44M.
Well before that, a call took 58 ms on average, over a round trip of 2 ms.

Both had one cause. A call for a peer's fill waited at the same turnstile as the node's own misses. Under overload that lets one piece of work through for each thread after about a millisecond of the clients' line.
So a replica answered some 4,000 calls a second, however cheap they were. Its 2,048 places were full within half a second, and every further call was refused at once, asked of the other two, and retried.

## Reproduced

`more_askers_make_larger_calls_and_no_refusals` swamps a shard's three replicas with their own work. Six other nodes have 1,500 clients each, which ask again when answered, and 50 ms after a refusal.
The round trip is 10 ms. One simulated second, in which a call costs a fixed time whatever it holds, so the second row's rate says nothing of a real node's:

| | answered | refused | messages sent | calls refused |
| --- | --- | --- | --- | --- |
| `8825258c` | 5,183 | 49,248 | 175,063 | 97% |
| with lines | 170,081 | 0 | 3,481 | none |

## The options

| | |
| --- | --- |
| A retry budget: a node that is refused stops calling that shard for a while | *Reasoned:* it spares the replicas, but the shard's misses still fail, and their clients still hold every connection. It is also another threshold. |
| Only let peers' calls go first | *Reasoned:* it ends this collapse, but nothing then bounds them. A hot shard would get a packet and a task for each miss of forty nodes. |
| **Peers go first, and each asker has four calls in flight to a peer** | Chosen (`shard/src/client/lines.rs`). What comes meanwhile leaves as one call, of up to 64 keys. |

The queue has moved from the replica to the asker. There a question can still be sent elsewhere, or dropped for nothing when a hedge has won. A replica whose oldest call is late, or whose line is over a call long, is passed over at once.
Before, that took a hedge that had overtaken it. A call of up to four keys is answered on the connection's own task.

## The price, and what is left

- A call's answers come together, so a key that needs the disk, or a replica that is catching up, holds up the others in it.
- Peers may take most of a node's time. They have slices of 1 ms, with a round of hits between two.
- Uncached statements' calls are as they were: one for each lookup, and refused like the node's own. One of those may be slow by itself, and would hold up a line.

## On real nodes

| | before | with lines |
| --- | --- | --- |
| five one-core nodes, in the first seconds of a saturating load: a call's mean, ms | 104, 113 | 5.6, 4.8, and 13.6 under a profiler |
| the same once warm, with mirrors that do not fit | 14, 41 | 1.9, 2.8 |
| forty servers, one run each on different machines and with every other change: a call's mean, ms | 58 | 4.5 |

The forty did not collapse past their peak.

Four calls in flight were a guess. On [one of forty](one-of-forty.md), saturated, one run with a single call made 0.4 calls for 100 reads where four made 1.3, and took 35 µs for a read against 39.
That is within the noise, and its cost in latency was not measured: a question would wait for up to a round trip more. Two is the next thing to try.
