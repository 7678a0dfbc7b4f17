# One cache of source keys

## The problems

- A mirror followed the newest frame, and so lacked exactly the hot keys for a read that was an epoch or two behind. With epochs released on a schedule, that is nearly every read.
- An [excerpt](excerpts.md) was kept only of a key that was fetched alone, and ended at its first change. So where a source was too large to mirror, every feed fetched all its authors again.
- A large cluster met its first traffic without mirrors, and [took 40 s to recover](fourth-large-run.md).

## Reading a mirror at an earlier epoch

| | |
| --- | --- |
| Let the mirror lag, and take a frame only once it is released | *Reasoned:* readers move to an epoch at the moment of its release, and the mirror needs time to follow. So it would lack the hot keys at every release. |
| Undo the frames' changes at each read | It is what remains as the fallback, and now never calls. It copies the key, and takes the timeline's lock. |
| **Save a key's body before each change** | Chosen (`mirror/past.rs`). A frame's edits come in order of hash, so each epoch is two vectors that are only appended to, and are dropped whole. |

*Wrong guess:* that the node's table of touches was a cheap enough test of whether to look there. It was 3.0% of the rig's samples and 2.7% on forty servers, more than any other function of ours, since each test misses the processor's cache.
So a mirror now asks a table of 16 KiB of its own first. Other callers share in that 3%.

## Excerpts

An excerpt is now a *stretch* of a key between two places, with its last few versions. It takes the changes that ride in frames, until 16 have gone unread. Every key of a batch is kept.
A feed first asks for a few of each author's posts and then for more of some, so a stretch that continues another is joined to it. A merge no longer wants a run's next entry if the run ends beyond the last that ranks.

A page can *hold* an excerpt, and then pays for it. One that is held is never evicted, and is looked up again in the background if it ends or runs short. That is how a page answers with its shard gone.

**A bug.** An excerpt that had ended was not replaced if another, which started earlier, covered it. It then hid that one from every read, and if it had been held its renewal queued itself again without end.
Two of the simulator's seeds hung on it once pages took holds. The random test of loans had not, since every answer was right.

**The budget.** Mirrors come first. Excerpts get half of what those leave, or all of it on a node without replicas, and a sixteenth of the whole in any case. Before, they got only that sixteenth once mirrors had half.

## What was not merged

- **One structure for both,** in which a block has either all the keys of its hashes or only those in use. *Reasoned:* a count would take some 20 bytes where its excerpt takes about 140. But blocks cannot hold a page of comments or a later page of anything,
  and every fetch would take the lock that all of a source's readers share. So the two share a budget, a format for a key's entries, the code that changes those, and one way to be lent.
- **Pods stay.** A model of one node at 100,000 reads a second, which keeps only the keys in use, says why:

  | kept for | scale 0.1: MB, and reads that call | scale 1 |
  | --- | --- | --- |
  | 1 s | 130, 18.5% | 186, 21.6% |
  | 10 s | 490, 10.3% | 968, 13.8% |
  | 60 s | 1,028, 5.7% | 2,934, 9.1% |

  Ten times the site takes two or three times the memory, where whole mirrors take ten. But commenters' names are spread evenly, so a cold page lacks dozens of keys. The model has one call for those, and that takes a few nodes that have them all. From the shards it is a dozen.
  Excerpts now stand in front of the pod.
- **A dense mirror.** On forty servers checksums were 1.2% of the samples, and waiting for blocks to come from memory 1.6%. A dense one would save the first, for about twice the memory.

## Warming

Sources that the plans probe were meant to be mirrored before any traffic. But the price of seeding counted against them, and so none over about 200 MB ever was, nor any with over 5,500 changes a second. Seeding is now free for them, and ten times the changes are allowed.
The next run on forty servers had no cold start. Where a batch calls fewer than ten nodes, which is up to about thirty, mirrors still come only on demand.

A seed is now a task of its own. It had been polled by its feeder, and so kept its place at the head of the budget's line while that was busy. That was found by reading, and has no test.

## What it gained

**The machine was crowded,** with two to four times as many runnable threads as cores. So trust the counts, and not the times. "Before" is `8825258c`. "After" also has [lines](lines.md), pages and the schedule of epochs,
so only the rows that differ by a switch show one change by itself. It lacks the mirror's own table of 16 KiB, whose gain is **not measured**. No build had a profile, and no answer was wrong or stale.

[One of forty](one-of-forty.md) at scale 0.002, saturated for 8 s. Each figure is one run.

| storage cache | | µs for a read | reads that call, % | calls for 100 reads |
| --- | --- | --- | --- | --- |
| 164 MiB | before | 66 | 4.1 | 4.1 |
| | after | 40, 39 | 4.1, 4.2 | 1.5, 1.3 |
| | after, but mirrors keep no past, in turn with that | 50, 47 | 4.6, 4.4 | 1.8, 1.7 |
| 32 MiB | before | 65 | 12.7 | 13.4 |
| | after | 45 | 6.2 | 1.7 |
| 16 MiB | before, which refused 3.6% of reads | 79 | 15.2 | 26 |
| | after | 85 | 15.4 | 17 |
| | after, but only lone keys are kept | 92 | 12.2 | 26 |

At 16 MiB, 14 of the new build's 17 calls were to its pod. Those are not batched.

Five nodes of one core at scale 0.005, with eight requests in flight on each connection. The generator's one core was the limit, so the rates say nothing.

| storage cache | | µs for a read | calls for 100 reads | bytes of replies for a read |
| --- | --- | --- | --- | --- |
| 400 MiB | before | 55 | 2.1 | 21 |
| | after | 59 | 2.2 | 34 |
| 40 MiB, where the index by author does not fit | before | 90, 75 | 7.2, 8.7 | 517, 434 |
| | after | 74, 96 | 5.0, 5.3 | 162, 131 |
| | after, but only lone keys are kept | 91 | 6.8 | 356 |

**So five nodes whose mirrors do not fit still lose 20 to 40%.** They call a third less, for a third of the bytes, and no gain in CPU shows. *Wrong guess:* that the calls were the cost.
A profile at 24 MiB was flat, with RocksDB's blocks and the page cache among its first entries. Three fifths of a feed's authors are on the node's own replicas, whose cache is what mirrors and excerpts leave.

## Where that loss is

**It is not the price of remote keys: three nodes, which each have everything, lose as much.** Scale 0.004 at 12,000 requests a second, with no polling, on crowded cores. Each figure is one run.

| nodes | storage cache | µs for a read | RocksDB's share of the samples, % |
| --- | --- | --- | --- |
| three | 320 MiB | 94 | 1 |
| | 32 MiB | 128 | 16 |
| five | 320 MiB | 190 | 1 |
| | 32 MiB | 203 | 8 |

At 25,000 a second, five nodes with 32 MiB served only 15,300. A cache too small for the mirrors is also about a twentieth of the tables. We take it that RocksDB's quarter then lacks room for the [charts](disk-reads.md), so that a cold key goes through its iterators.
That was not tested by giving it more. Nothing was changed for it, so **the loss stands.**

**A mirror's blocks are not worth another layout.** A model of them at scale 0.1, in batches of 50 keys, gave these ns for a key. Each is the best of five.

| | counts | names | the index by author | 300 hot keys, of any |
| --- | --- | --- | --- | --- |
| as they are | 79 | 84 | 108 | 33 to 38 |
| fetch the directory, and then only the record's chunks | 86 | 81 | 71 | 36 to 44 |
| the same, with a checksum for each record | 66 | 64 | 64 | 34 to 37 |
| as they are, with no checks | 54 | 61 | 65 | 18 to 30 |

At nine lookups a read, the best of those saves 0.3 µs in 48. *Reasoned:* nor would much memory go. Of the 730 MB, 300 are titles, and all pointers, checksums and directories are about an eighth.
The 3 to 5% of reads that fetch are mostly first keys from the tail of the skew, and a node that kept the hottest fifth of all pages of comments would still fetch for nearly 3% of their reads.

**A bug.** Eviction looked at only half of a small table of excerpts at a time, so a burst of fetches could leave a node over its budget: 49,400 bytes of 46,080 in the simulator. It now goes on while that is so.

## Built, and not kept

- [Calls to a pod by way of a line](pod-lines.patch). Sixty fills made 178 calls one after another, and 163 together, so its test fails and no gain was shown. The fills may have been passed to other nodes, or paced. Try it on the rig at 16 MiB with a long round trip.
- [Seeding before traffic from seven nodes on](early-mirrors.patch), and not from about thirty. It worked, but a test of four nodes with one replica then counted one more miss. That was not looked into.

## Next

1. Weigh a mirror against the store's charts and cache. The plan gives whole mirrors up to nine tenths of the memory, by their lookups alone. First try RocksDB's share at a half, with 32 MiB.
2. The two patches above, and seeding on cache nodes.
3. Not measured: what saving the past adds to hearing a write, and hearing 600,000 writes a second.
