# Deleting what pages made needless

**The problem.** [Pages](pages.md) were to make `crates/view` smaller, and it grew from 19,572 lines to 20,862. A count that changed had two mechanisms, a page's patch and a circuit's [cell](fan-out.md).
Cells reached into nine files, and had late, lost, optional and covered forms. Three leaky buckets rationed time, and lists had two ways to share lookups that a busy node never took.

## What went

| | lines, about | what does its job |
| --- | --- | --- |
| Cells, overrides, stored outputs, lost sources | 1,230 | A decoration's key is routed to a circuit like any other. A version's reply is written once, and never checked again. |
| Filling a list's parts together, and lookups in common | 730 | Each part is a key. [Lines](lines.md) batch their calls, and excerpts keep what has come. |
| Thrift's accounts for each cache, credit, spare time | 110 | One type, `Allowance`, and one of those for circuits on each node. |
| The maintainer's own slab and striped tables | 190 | A B-tree by the key's hash, which is also how victims are sampled. |
| Correcting reckoned costs by each cache's and node's pace | 50 | The meter's steps. |

**The crate has 19,446 lines, which include 640 for [windows and recursions](forum-pages.md) and about 300 for the changes below. The aim of 18,000 is missed.**

## The options for a circuit's decorations

| | |
| --- | --- |
| The circuit holds only the body, and a page in front of it patches | *Reasoned:* the least code. But a row that enters needs its name when it is *read*, and by then that shard may be gone. A circuit looks it up when the row comes. |
| **Route them, and step** | Chosen. A count takes its amounts from the frames, so it needs no lookup at all, where a new cell did. |

**What that costs.** A count that many circuits show now steps or parks each of them, or their crowd. That is charged to the allowance, so the node turns to pages, which no write visits.
A key earns a circuit only if its runs cost more than steps would for its runs *and its patches* together. With `--thrift never`, a hot count that many results show is dearer than it was. That was not measured.
An idle circuit that shows a changed name is parked, and its next reader waits for one step.

**What deleting the lookups in common costs.** 150 lists that cannot be split, with one element of 401 lookups in common, made about 1,200 lookups for it on three nodes with no memory for source keys. They now make 60,300.
With that memory, only those that start before the first has been answered ask the shards.

*A wrong guess:* that a list could wait for its sixth read to be kept whole. Its parts had been kept from their second, and Django's and SQLAlchemy's pages then had no hit in five loads. It is now kept from its second.

## Why thrift stays

*Tried:* pages on every node, and circuits only for dear keys. Over 40 of the simulator's scripts failed. About half only counted circuits, but the rest were losses that a user would see:

- A result that nobody reads takes its changes while their shards are there. A page whose new row names a key that it never held is refused once that shard is lost.
- A herd on one cold key with several remote lookups made 22,881 of them, against 2,409. Pages share only a lone key's fetch.
- A key that one node has read is resident for all, by way of its owner.

So a node that can afford circuits within a fiftieth of its time still has them. The first two are open weaknesses of a busy node.

## Fewer runs

- **A window for a mark.** A scan of one key notes the places that it read. A reader who finds the key stamped looks through the frames since, up to 256 of them. An insert before a cursor now runs nothing.
  *Rejected:* stamping prefixes of places, which is a dozen stamps for each change, whoever reads.
- **A stamp has the gap to its key's change before.** Reads are a few epochs behind the frames, so one change had made a hot page run once in each of those epochs.
- **A reader behind a page patches it backward.** That replaces the plan of keeping a previous version, and takes no memory. A change to the body still runs the program.
- **A key gets a page at its first read until three quarters of the room is taken,** where it was a quarter. The other applications ran most cold keys twice, with half of their memory free.
- **A saturated count scores far higher, and a hold is charged for one version.** With counts that aged more slowly, the front page had no page for 60% of its reads, in one run of two. Its hold was charged for eight versions, and its count could not pass 255.
- **Holds outlast a large write.** They are renewed once their source has been calm for 250 ms.

[One of forty](one-of-forty.md) at its peak, with one thread and 2 MiB, in turn on a crowded machine. *After* has the first four of these and no cells, and no build had a profile. **No change was measured by itself.**

| | before | after |
| --- | --- | --- |
| runs for 1,000 reads | 340, 392 | 322, 321 |
| of those, for a held read that went back | 13.5, 29.8 at most | 7.5, 10.4 at most |
| µs for a read | 25.5, 29.9 | 26.7, 33.3 |

**So there are 5 to 18% fewer runs, and no gain in CPU shows.** The same build took from 21.7 to 33.3 µs within minutes.

| three nodes of one core, saturated, the same two builds | before | after |
| --- | --- | --- |
| Zipf 0.8: thousands of reads a second for each core | 23.6, 34.9, 22.9 | 21.8, 29.9, 16.6 |
| reads there that ran a program, % | 57, 56, 56 | 57, 56, 57 |
| in the last pair, % of samples: the kernel, the gateway, this crate by name | 38.5, 3.3, 8.7 | 38.8, 3.3, 7.8 |
| `docket` at scale 0.2, one run each: reads that ran a program, % | 23 | 15 |
| its pages a second | 9,183 | 11,569 |
| its results on one node, MB | 51 | 69 |

**Zipf 0.8 gained nothing, and the later build was the slower in all three pairs,** as in both on the rig. The kernel's and the gateway's shares did not move, and each read costs them the same, so we take that for the machine,
whose load was about three times its cores. It should be timed again on a quiet one.

## Asking other nodes before a refusal

A read that is about to be refused asks whether any node has its key. On 1,000 nodes that was 384,000 calls a second, and it fed on overload. Up to 65 nodes it is as it was.
Beyond that, eight nodes are drawn for each batch, four times a second: at most 32 calls a second from a node. A much-read key is on one of those. One that only a single node has may be refused. That was not run on a large cluster.

## Where a read's time is

Shares of one saturated node's samples, with callees, before these changes. One profile each.

| | all of `view` | running programs | of that, borrowing source keys | rendering | checking and keeping pages |
| --- | --- | --- | --- | --- | --- |
| three nodes, Zipf 0.8 | 31 | 27 | 16 | 2.4 | 1.5 |
| one of forty | 21 | 19 | 9 | 1.7 | 1.4 |
| `docket` | 15 | 12 | 6.5 | under 1 | under 1 |
| `huddle` | 23 | 17 | 3.7 | 6.6, mostly JSON | under 1 |
| `bazaar` | 12 | 9 | 2.9 | under 1 | under 1 |

The first column is reckoned from the others, since the unwinder loses some callers. **So nothing in this crate can give the applications 1.5 times.** The kernel is a quarter to a half, and `huddle` waits for its writes with half a core idle.

**Zipf 0.8.** 57% of reads run a program there, and pages' own upkeep is 1.5%, so that is not what lost 11%. The likely cause is reading at the bound and not at the newest epoch, for which a replica undoes changes and a mirror looks in its past.
*That was not confirmed,* since the earlier build was not made again.

## Tried without gain

On the rig, one run each, as runs for 1,000 reads. Unchanged, that figure was 296 to 322.

| counts age four times as slowly | a sketch four times as large | stamps four times as large | a victim from 16 pages, not 6 |
| --- | --- | --- | --- |
| 313 | 368 | 314 | 297 |

*Not built:* smaller pages, and a count without a program. A feed's marks and slots are a quarter of its page, and at these skews a quarter more room spares about 4% of runs, or under 1% of a node.
A count's run is about a microsecond more than its lookup, for 15% of reads, which is half a percent. Both figures are reasoned.

## Next

Sharing fetches, and pages that need a lost shard, [have since been mended](herds-and-holds.md). That entry also says why a merged window still has no places.
