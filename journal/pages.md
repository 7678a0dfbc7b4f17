# Pages

**The problem.** A busy node kept cheap keys as [memos](memos.md), which any change spoiled. A feed shows fifty counts, so its memo was nearly always stale, and every hot key still needed a circuit.
A circuit takes three times its reply, and every write visits it. Reads were also answered at the newest epoch that the node had. On 40 servers a quarter were then held, and two thirds of those were filled again at an earlier one.
A key on another node took the general way, through flights, admission and a second form of the result.

## How it works

- **A read is answered at its bound.** Nothing reads at `done` any more. With [the schedule](schedule.md) the bound has been released, so the answer is not held and needs no `since`.
- **A page is one allocation:** the reply, a mark for each source key that was read, and the keys of its decorations, which are its *slots*. Writes only leave stamps. A page's first reader in an epoch checks its marks.
- **A stamped slot is patched.** That key alone is read again, and its fields are written anew. A stamped key of the body runs the program again.
- **A page holds the keys that it read from other nodes,** and pays for them. [Those take the frames' changes](source-keys.md), so the program can run again with their shard gone. So a page counts as resident.
- **A program that lacks a key stops,** the key is fetched, and it runs again. The read carries what it fetched, so it ends even if nothing is kept.
- **The stamps follow the frames by themselves,** so pages hit while the circuits are late.
- **A busy node builds a circuit only for a key whose runs have cost over twice what steps would,** by as much as the circuit takes to build. A circuit from quieter times becomes a page at its next read.
- Pages and circuits have one score. Wagers, helpings, the share that was ceded to memos, and each result's price of reassembly are gone.

## The options

| | |
| --- | --- |
| Keep each slot's offset, and overwrite it | *Reasoned:* a count in text changes its length. Walking 50 rows' lengths is cheap in a reply that is being copied anyway, and needs no change to the writer. |
| Patch by the frames' deltas | *Reasoned:* it needs every frame since the last read, which may be minutes. A value that is read again cannot be taken twice either, so that bug cannot be planted. |
| A page copies its first key's window, and frames are applied to it | *Reasoned:* that needs routes from keys to pages, which the cache of fetched keys already is. It would also cover only the first key. |
| Wait for a fetch in the middle of the program | *Reasoned:* its memory would be tied up across the call, so that each concurrent miss allocates its own. The first run stops at its first key, and costs about a microsecond. |
| Use the table that tells mirrors which keys are untouched | *Reasoned:* it remembers about a second, and a feed has 150 marks. |
| Serve a page that is newer than the bound, and hold it | Built first. On the rig 2.6% of reads then went back, since a node's bound jumps ahead whenever a promise is late. It now runs the program at once. |
| Counts keep nothing | Not built. A count's page takes 170 bytes, and competes by the same score as any other. |

## Wrong guesses

- That circuits would give way by themselves. Those built in a load's first second were the hottest keys, so they never lost their room, and only 1% of feeds' hits were patches.
- That a page needs no more than its reply to outlast its shard. A sorted list asks for its parts in another format, and so does a client that reads text.
- That a node should be thrifty only past a tenth of its time. The other applications then spent just that on circuits. Pages are resident too, so it is now a fiftieth.
- That a dear run should earn a circuit. Large feeds then got one after four misses, though nothing had changed. Only a run for a change now counts, or one that no page could keep.
- That pages would take over from a cursor's circuits unaided. Their steps were each too cheap to make the node thrifty. A step that changes nothing now counts sixteen times.

## What it gained

**The machine was two to four times oversubscribed, and one build's rate varied twofold.** No build had a profile or link-time optimisation. *Before* is `8825258c`, and *after* is `ce8a301b`, which also has the cache
of fetched keys and a shorter way through the gateway. So **no row is the gain of pages alone.** The main number was not measured, and nothing was run against `8c35c5ac`.

| one node of one core, saturated, at scale 0.002 | before | after |
| --- | --- | --- |
| thousands of reads a second, in turn | 50.9, 46.8, 46.8 | 56.4, 55.9, 49.7: **1.11, 1.20 and 1.06 times** |
| reads that ran no program | 84% | 89% |
| Zipf 0.8, one run each | 29.5 | 26.1: **no gain** |
| reads there that ran no program | 52% | 55% |
| `docket` at scale 0.15, pages a second, one run each | 5,256 | 5,938 |

| [one of forty](one-of-forty.md), one run each | before | pages alone | with the schedule and fetched keys |
| --- | --- | --- | --- |
| µs for a read, saturated | 47.3 | 50.4 | 40.6 |
| fills for 100 reads: on the spot, the general way | 30, 29 | 52, 0 | 36, 0 |
| reads held | 45% | 46% | 8% |
| a count's p50 beside stalls, ms | 4.6 | 3.1 | 0.29 |

**Without the schedule, pages gain nothing there.** A page has one version, so each held read that goes back runs the program again. In the last column the stores were starved, and writes took seconds.

- **Thrift at all times,** against thrift past a tenth: the gateway's share of the samples, which is a fixed cost for each read, rose by 11% in `docket` and `huddle`, and by 17% in `bazaar`. `docket`'s results took a third less memory, and `bazaar`'s half.
  That is one profile each, and the rates were too noisy to confirm it. The fiftieth that came of it was not timed.
- **10,000 pages of a cursor,** with an insert every 20 ms: 13% of reads hit before, and an insert's p99 was 157 ms. With `--thrift always`, all found their page, and the p99 was 36 ms.
  That a node gets there by itself is shown only in the simulator. Each page's next reader still runs its program again.

## How it is checked

- `view/src/page/tests.rs` compares pages with the general engine on every query of the dataflow's tests, with random writes, evictions, formats and earlier epochs, at each epoch that a page answers for.
- The simulator catches the planted `stamps-missed`, `patch-missed` and `slot-runs-ahead`.

## What stands in the way

On one saturated core the kernel is half of the samples, and this crate, mirrors and the store together about a tenth by name. Some of the generic code is theirs too. No function of this crate takes over 1%.
On 40 servers 26% of reads still run a program. About a quarter of those have a page that could not answer, and the rest did not fit.

**The crate grew by about 800 lines, where it was to shrink.** Pages are larger than memos, and circuits lost little. What could go:

| | lines, about | why it is still there |
| --- | --- | --- |
| Cells, with kept replies and stored outputs | 1,100 | A circuit's decorations could be patched as a page's are. But a mirror can be dropped, and a large write ends a hold, where a cell pulls its changes. A quiet node would then serve less beside a lost shard. |
| Filling a list's parts together | 330 | Calls to one peer are now batched anyway. Not tried. |
| Lookups that lists have in common | 320 | Only a lone key's fetch is shared below this crate. |

## Next

[Cells and the rest have since gone](deleting-cells.md), and that entry has what is left to do.
