# A slow machine slows only itself

The third kind of lateness below has since been closed by [the lease](lease.md), and the second is now found by [one judge](one-judge.md).

## The problem

A write's reply waits until every node's caches show it, so that a connection pool sees its own writes. On 40 machines with
round trips of 2 to 3 ms, its p99 was 208 to 280 ms. The wait for one node was cut off only after 150 ms, and a slow machine
also held up the nodes that it relayed for and the shards that it led.

## The options (reasoned)

- **Wait for a share of the nodes, or for less time.** It is the least code. But a read on a node that was left behind then misses
  an acknowledged write, and on a slow machine that would be most reads.
- **Make every read's floor the newest epoch that its node has**, and wait only for nodes to *receive* an epoch. Then hits stop
  for each step of maintenance, on every node.
- **Leases**: a node answers only if it has heard lately. Each hit would read the clock, and idle nodes would need a heartbeat
  every few milliseconds.
- **Chosen: three kinds of lateness, treated apart**, so that the guarantee bends only for the one that cannot be foreseen.
  `crates/epoch/src/relay/pace.rs` has the rules.
  1. *The views are late.* The node raises its own floor and reports the epoch done. Its reads show the write, by a fill or
     from another node, and nobody else waits.
  2. *The machine or its link is slow for seconds.* The sequencer calls it slow. It stops relaying, hands over what it leads,
     and is not waited for. Each of its reads first asks its parent how far the others are, so it pays one round trip and misses
     nothing. Reads that arrive together share the question.
  3. *It stalls without warning.* Its parent goes on after about four times what the nodes usually take: at least 30 ms on 40
     nodes, and still 150 ms on up to eight. A read that reaches it in the instant that it wakes can miss a write, as it always could
     after 150 ms.

Slowness is measured where blame is clear. A node times its own timers and views, which also finds a slow root. A parent compares
the links to its children with each other, so a slow parent accuses nobody. Our first thought was to derive the wait from how long
epochs take to settle. But that is a maximum over nodes, so one slow node would have set its own standard. It is the geometric mean
of the nodes' lateness, summed on the way up the tree. Timers are sampled at random intervals, since a fixed 100 ms would fall
into step with a CPU quota's period and never overrun.

## Simulated

`crates/sim/tests/sim/stragglers.rs`: 40 nodes and shards, 1 to 2 ms each way, syncs of 1 ms, about 350 writes a second. Each write
is then read at the slow node with no token. The figures are the p99 of the *other* nodes' writes, which is 41 to 43 ms when
nothing is slow. Simulated nodes take no time to compute, so this shows who waits for whom, and not real latency.

| | before | after | p99 of the slow node's own reads, before and after |
| --- | --- | --- | --- |
| a relay that runs for 25 ms in each 100 | 111 ms | 41 ms | 75 ms, 79 ms |
| the sequencer's leader, likewise | 114 ms | 40 ms | 4 ms, 79 ms |
| a relay whose links take 25 ms each way | 219 ms | 40 ms | 52 ms, 145 ms |
| some node stalls for 120 ms in each second | 145 ms | 67 ms | |

No read at the slow node missed a write, before or after. Its own readers now pay what everyone's writers did.

On six real processes on a busy machine, with one stopped for 75 ms in each 100, one client's writes had a p90 of 77 ms until that
node was called slow, and 5 ms afterwards. None of 564 reads at that node missed the write before it.

## On 40 machines: the bar was missed

The aim was a p99 under 100 ms at 70% of the peak. One run gave:

| requests a second | a bare round trip | write p50 | write p99 |
| --- | --- | --- | --- |
| 160,000 | 2.4 ms | 72 ms | 125 ms |
| 400,000 | 12 ms | 180 ms | 253 ms |

In the first, 59 ms of a mean of 71 lay between a shard's report and its settling, and no node was called slow. Counting the path explains
why leaving out one machine cannot help:

| leg | round trips | waits |
| --- | --- | --- |
| client, gateway, shard's leader and its majority | 3 | up to 7 ms for the beat, a sync, up to 8 ms to report |
| up two levels, and the sequencer's majority | 2 | up to 4 ms at the relay, up to 13 ms for the epoch, a sync |
| down, *done* up, *settled* down | 3 | the slowest of 40 nodes' maintenance, which itself calls other nodes |

Eight round trips of 12 ms are 96 ms before any wait, and three of them are each the slowest of 40. So at that load the bar needs
another design, not tuning. We considered these, and built none (reasoned):

- **A flat tree** saves two round trips, and has the root send and receive some 10,000 messages a second.
- **Reporting *done* a round trip early** saves one, and makes a pool's reads depend on timing on every node.
- **A shorter grace** moves the wait from writers to the late node's readers. `--settle-deadline` allows it, and
  `tributary_view_delay_seconds` and `tributary_late_views_total` show what it would cost.
- **Acknowledging once the gateway has the epoch** saves two round trips and all of the maintenance, and gives up what a pool relies on.

## Limits

The first design left behind the nodes below a failed relay too. They are now [warned](bugs/p5-a-failed-relay-hid-writes-below-it.md), and a slow node asks the root.

At most one node in eight is called slow, and none in a cluster of fewer than five. It takes about three seconds to be noticed,
and 30 quiet ones to be forgiven. A slow *link* at the sequencer's leader is not noticed, since all of its children look alike.
Slow links have [since been found](bugs/ad24-one-slow-link-delayed-every-write.md) there too, and among three or four nodes.

## What each kind of slowness costs

| failure | reads | writes |
| --- | --- | --- |
| One machine or its link is slow | With five nodes or more, `status` marks it `(slow)` after about 3 s. Each read there then takes one more round trip, and misses no acknowledged write. | It hands over what it leads, and writes do not wait for it. |
| A node's link is too narrow for the writes, or it is overloaded | They go on while writes wait for it. Once it is left behind, its reads wait for it to catch up, or get `40001`. | Unless it is marked slow, each write waits for it, for up to 3 s. After that they go on without it, and for 30 s give it only 250 ms. If its link is far narrower than the others', it marks itself slow after some seconds, in which writes that it leads can time out. A shard with two such replicas is as slow as their links. |
| A node stalls briefly | After a stall of over about 200 ms, its first reads take one more round trip. | They wait for it to wake, for 250 ms at most. |
| A node keeps stalling | The same, at each stall. | After about two stalls of 100 ms within a second it hands over what it leads, until it has run steadily for 5 s. Writes then wait for it 250 ms at most. |
| A node is stopped for most of its time, as by a CPU quota | Within a second it marks itself slow, among three nodes too, until it has run steadily for 5 s. Nobody does if most would. | It hands over what it leads, and writes do not wait for it. |
| One disk is slow | | A leader that has not saved what its followers saved 300 ms ago hands over. A smaller delay is added to the writes that it leads. |

- A machine is not marked slow in a cluster of fewer than five, nor is more than one in eight. It then delays every write.
- One whose link is quick but narrow may not be marked either. It delays [large writes](../docs/limits.md), and those behind them, by up to three seconds. All writes can be held to its rate for as long as it stays within three seconds of them.
- A node whose round trip to most of the sequencer's voters is over about 160 ms cannot keep a lease. Its reads then ask the sequencer first.
- A leader makes way for its link only if that carries under about 16 Mbit/s beside its work, and a sixteenth of what two of its followers carry between themselves. That takes three replicas.
- A node that keeps stalling hands over what it leads only if another replica runs steadily. Until then, each step of those writes waits out a pause.
- A slow disk under a majority slows that shard, or under the sequencer's majority, every write.
