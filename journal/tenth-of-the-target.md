# A tenth of the target, on many machines

## The questions

One machine of 32 cores cannot hold these loads, so it cannot say what saturates first under them.

1. Do 40 servers hold scale 0.1 at 4M reads and 60,000 writes a second, with writes visible in 100 ms at p99, and the read p99 within three times a bare server's? If not, what is full?
2. At 70% of their peak, is every promise kept through the loss of a server, of the sequencer's leader and of a zone? Do `herd` and `crash` meet their bars there?
3. Can 1,000 processes on those machines, 120 of them stores, take 60,000 writes and 200,000 reads a second from cold, visible in 1 s?

A rehearsal on a few machines comes first. It asks only whether the scripts work there, and how to divide a machine's cores between its server and its generator.

## The answers

No, yes in part, and no. [docs/scale.md](../docs/scale.md) has the figures. The peak on 40 servers rose from [754,000](second-large-runs.md) reads a second to 2.06M, but clients' traffic no longer crosses the tunnel,
which took the bare server from 1.2M to 8.5M. So that says little about Tributary. On 1,000 nodes, writes rose from 7,500 to 58,000, on twice the cores and beside few reads.

## The rehearsal

On six machines at `c819e5bc`, each of five generators got 97,000 reads a second at saturation, and 49,000 at a p99 of 12 ms. We took 4M on forty to be near. Each of forty gave about half as much.

The sixth machine lost up to half its time to neighbours. With it, 204 processes, 42 of them stores, stopped at 17,000 writes a second, with the other machines a third idle. Of a write's 0.87 s, 0.70 was the wait for every node.
So we tested 48 machines and kept the best 40. That did not work: others became slow within minutes.

Checking the written rows took longer than the run, since a generator with many hosts read one row at a time. It now uses all its connections.

## Forwarded reads

| a second, on 40 servers at `abac547c` | 29 MiB for results | 1 GiB |
| --- | --- | --- |
| reads | 1.76M | 2.18M |
| of those, asked of an owner | 373,000 | 165,000 |
| bytes of peers' replies | 1.97 GB | 0.64 GB |
| bytes of frames | 55 MB | 60 MB |
| epochs | 25 | 13 |
| from a report until it has settled | 179 ms | 409 ms |

The second column was a test of the diagnosis, and only half bore it out: the peak rose by a quarter. With sixteen times the results to maintain, an epoch took the views 40 ms, the tick stretched to 80 ms, and writes
filled their half of the generators' connections. Profiles are flat, with a third or more in the kernel and no function of ours much above 1%. The busiest shard's apply thread took 5% of a core.

At least three in four forwarded reads were hits at the owner, and a reply averaged about 5 KB. **Compressing those replies was not tried**, and is the first thing to try.

`847b686a` peaked 10% lower. Under overload its hit rate fell from 80% to 67%, where the earlier build's stayed at 80%. That build counts a repeated reply of a direct fill as a miss. It also had twice the connections and five minutes of overload behind it, so the cause is not known.

When the zone was cut off, the others' hit rate fell to 70%, and each refused thousands of requests. The cut outlasted the 10 s for which frames are kept, so nodes of that zone came back with no results.

## Leases on 1,000 nodes

| a second | 195,000 reads, 19,000 writes | 19,000 reads, 58,000 writes |
| --- | --- | --- |
| leases that the root ended | 41 | 14 |
| calls to extend leases, at each voter; [we had reckoned 800](lease.md) | 3,820 | 1,249 |
| questions to the root from nodes without one | 3,720 | 1,641 |
| bytes that the root sent | 54 MB | 117 MB |
| its cores, of one thread | 0.59 | 0.88 |
| from a report until it has settled | 2.5 s | 0.95 s |

In both, 125 nodes were called slow, which is the most that can be. It looks like a loop, though we did not prove it: a late deputy sends its nodes to the voters, and a node without a lease goes to the root, all through the tunnel that carries the root's frames.
It is no collapse. When reads fell to 50,000 a second, the writes that had queued went through at 69,000. Cache nodes that had been forgotten joined again by themselves.

None of these was tried: a lease that lengthens with the tick; deputies that also ask what has settled; a root that sends each frame to fewer relays; voters on machines of their own.
Placement knows zones but not machines, so the five voters were on three.

## The questions for the next runs

Since then nodes keep [excerpts](excerpts.md), compress on a slow network, and [lengthen their leases](lease.md#on-a-slow-network). Over loopback a byte costs next to nothing and no lease is late, so only many machines can say what those gain.

1. With a thirteenth of the replies' bytes, do 40 servers hold 4M reads and 60,000 writes a second? If not, are their cores now full while the tunnel is not, and with what?
2. Do 1,000 nodes take 60,000 writes beside 200,000 reads from cold? That needs an epoch to settle in about 1.3 s, where it took 2.5. Do the laggards that now lose their leases sooner swamp the root with questions?
3. Is every promise still kept through the loss of a server, of the sequencer's leader and of a zone?
