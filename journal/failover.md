# What readers wait for when a node dies

In `bench crash` and `lost-sequencer`, the p99 of resident keys rose to about seven times its usual value. A
throwaway build counted, each second, how long tasks ran and stood in line, and why each read of those keys had left
the path of a hit. Figures are from single runs of release builds on a shared machine, mostly with five nodes of one
core. They show causes, and are not results.

## Not the cause

- **Waiting for the dead owner.** A killed process resets its connections, so calls fail at once and the key is filled
  locally. In the second of the kill no sampled read took 100 ms. The 250 ms of patience was paid only for a pause or a cut, and has since been [shortened](miss-path.md#how-long-to-wait-for-an-owner).
- **Parked results, and sessions ahead of *done*.** Neither held up a read of those keys in the seconds that we looked at.

What does matter is that on five nodes a quarter of their reads are hits at another node. Their p99 is a hop's, and
a stall on any node shows in it.

## The kill: a table of descriptors

One survivor had a single task that took 43 ms. The dead node's clients had just taken it past 256 descriptors. Linux
then doubles the table, and in a process with threads it waits for every core first: 28 to 40 ms at each doubling, in a
five-line test. The node now grows the table before it starts a thread. That second's p99 went from 20.9 to 4.7 ms,
where 0.8 is usual.

## The return: old entries

A leader read up to 512 KiB of log for each returning follower in one turn of the driver. That is thousands of small
entries, and turns took 5 to 20 ms on a thread that answers hits.

- *Another thread for those reads* (reasoned). It would take the same core, for the kernel's slice and not ours.
- *Smaller reads, each waiting for its acknowledgement* (reasoned). Over a slow link a follower might never catch up.
- **Chosen:** reads of 16 entries, two to a turn, and the next turn goes on by itself. The worst second after the
  return went from 5.5 to 2.2 ms. The outages were of 14 and 8 s, so that flatters it.

A node also began to get keys as soon as it was heard from, when its own replicas could not yet answer. After `lost-shard`'s
restart, some of its fills took over 100 ms. Its ten seconds of hand-over now start once it is up (reasoned).

## Still missed

**Twice the usual p99, in every second, is not met.** The second of the kill is at three to six times. One survivor takes
all of the dead node's connections, each of which prepares its statements, while every survivor fills that node's keys.
Now and then all nodes also lose their cores for 2 to 5 ms at once, with or without a failure. We did not find out
whether that is their own stores saving together, or a neighbour.

Of three nodes, two are left with 105% of their peak. That is an [overload](overload.md).

## Measured again

A profile of four nodes of one core, sampled four times a millisecond, showed no single long task around a kill. It showed the node that takes the dead one's clients going
from 58% busy to over 90%, nearly all of the rise being those clients' own requests, while the other survivors rose by about ten points.

These runs were of `a9e10ac` without link-time optimization, on five nodes of one core, at scale 0.004 and with outages of 14 s. Three ran at once on a machine whose host was
busy, so the peak that they found (45,000 to 60,000 requests a second) is half of the usual one, and the usual p99 was 2 to 5 ms. **That flatters every ratio.**

| the worst second's p99, times the usual | as it is | with fills behind any line of three requests |
| --- | --- | --- |
| `crash` | **6.4**, **2.8**: each over 2 only in the second of the kill | **3.0** |
| `crash --spread` | 1.6, **3.3** | **8.7** |
| `lost-sequencer` | 1.2 | **3.5** |

- **Putting hits strictly before fills did not help**, as far as one noisy round can tell. Its worst seconds came to all three clusters at about the same time, so they were probably the
  host's. But the usual p99 was no lower either, and fills are only an eighth of the busy node's time. It was not kept.
- **Turning new connections away**, so that drivers try another node, would spread the load (reasoned). But a client that knows one address would
  be refused by a healthy node. Clients should [pick at random](../docs/connections.md) instead.
- **Chosen: new connections make way.** The second of the kill stood out in both of the plain runs of `crash`, where all clients move to one node. 128 of them are accepted, log in and
  prepare 21 statements each, and hits stood in line behind all of that. Each such step now goes behind the whole line, one at a time.
  On one core of a debug build, the slowest hit during such a crowd fell from 3.6 to 4.9 ms to 1.4 to 1.9 (three alternating runs, each the median of twelve crowds; the two builds
  also differ by unrelated commits). The crowd itself takes 21 ms instead of 14.

**So the bar of 2x is still not shown to be met.** [Later runs](#sampling-the-cores) found other causes.

## Sampling the cores

These are single runs of `crash --nodes 5` on 32-core virtual machines that ran nothing else, with the nodes' cores sampled every 0.4 ms and every task timed.

- **Cores stood idle under load.** In 80 s the survivors' cores were idle for 1.9 s in stretches of 2 ms or more, most of all in the worst seconds. In such seconds tasks of every kind took
  about 8 ms, which is two of the kernel's ticks. With each worker kept to its own core, those stretches came to 0.16 and 0.18 s, and the peak rose from 134,000 requests a second to 180,000.
- **At 70% of that peak, the node with twice the clients is saturated**, and resident keys' p99 stayed at 10 to 19 ms for most of the outage. A second line, for clients that
  join a busy node, brought it back to 2 to 7 ms. Those clients still wait for up to 30 ms.
- **Not the cause:** huge pages, or giving memory back. With both off it was no better. Fills for other nodes took about a twentieth of the busy node's cores.
- **Passing fills on from a crowded node** to the others was tried once, on a busy host. All four survivors were then saturated, and reads fell seconds behind. It was not kept.
- **Still there, with or without a failure:** compaction, saving the write buffer and the appliers' freeing of memory each hold a core for 2 to 5 ms at a time.

[The bug's entry](bugs/x13-a-crash-churned-the-survivors.md#their-reads-were-also-slow) has the figures before and after.

## With 20 GB of views

The bar had only been tried with 37 MB. Quillhouse would need over a billion rows to fill 20 GB, so `crash --archive` makes 2.8 million pages of 16 KB from a small table.
On three nodes of four cores, each 85% full of 20.2 GB, beside 70,000 requests a second of Quillhouse, **the survivors' pages hit 100% before the kill, after 25 s without the node, and
25 s after its return**. Resident keys' p99 was at worst 2.2 times its usual 1.4 ms, and had been at 3.2 times before the kill. The longest write took 0.63 s.

That is one run, and an easy one: the survivors grew only to 90%, so nothing had to be evicted. A node stops admitting keys that are read once at about 92%.
A run that was meant to try a full node overfilled it twentyfold, which evicted three quarters of the sample before the kill and the rest after it. It says nothing of the death, and
that case remains untested at this size.

## Not reproduced

`lost-shard` once had other keys take 1.58 s to show, just after the restart. Before any of the changes above, a loss of
30 s gave 163 ms, and one of 300 s gave 341 ms. So its cause is not known. The store and the scheduler had both changed since.

## More lookups than misses

`miss-cost` counted slightly more than one lookup for each miss on a busy machine. A lookup is repeated on purpose if a
replica takes 10 ms or an owner a quarter of a second, and then both may answer. So no limit on all lookups can hold under
load. At first the scenario subtracted every repeat that the nodes counted, which would have passed a node that hedged every
lookup. Excusing repeats only in slow reads was still looser than the original. So the scenario and its test have their first
bar back, and the test can fail on a starved machine. On a quiet one, 600 reads made 600 lookups, but two counted as hits.

We suspected the hedge, but could not provoke one: not with everything on one crowded core, nor by pausing nodes at random.
The pauses did give 3,001 lookups for 3,000 misses, with one owner given up.
