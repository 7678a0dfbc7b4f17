# Replies without circuits

Memos have since been replaced by [pages](pages.md).

## The problem

Direct fills gained the three other applications nothing. At `ff84a342`, saturated on three cores, they still built a circuit for nearly every key. And a prototype
suggested that a cheap result needs none: keep its reply, stamp the source keys that change, and put the reply together again when one has.

## The choice

Circuits stay, and stamped replies are a tier below them.

- **A memo** (since replaced by [pages](pages.md)) is a direct fill's reply, with four bytes for each source key that it read. It takes 1.2 times its bytes, and about 130 more.
- **A thrifty node** (`view/src/keep/thrift.rs`) builds a circuit only for a key that has been read 32 times, or whose fills a circuit would have spared. It takes a list
  as one key. Where a direct fill costs no more than a step, a write parks the result and its reader fills it, while the circuit catches up in batches.
- **A direct fill of under 40 µs waits for no turn.**

| option | what came of it |
| --- | --- |
| Memos in place of circuits, with what they read pinned | Not built. *Reasoned:* a page's blocks are its rows again, so it would take over twice its reply, where a circuit takes 2.9 times. Pinned blocks also need every change pulled and applied, which is most of what a circuit costs. |
| Memos counted as resident, with nothing pinned | A large write stamps a whole source, and the fill may then need an index that lags. That breaks promise 5. So a memo's reads count as misses, and **the hit rate falls under load**. |
| One epoch for each of 65,536 stamps, as in the prototype | *Reasoned:* in the half minute between two reads of a feed, 40% of them change, and it has 160. A bucket now remembers seven keys. |
| Thrift at all times | A quiet node has the time, and a resident key is sure of an answer. |
| Rows in the wire's format | Still not built. In a guided build, rendering was 1 µs of a direct fill and lending 6, much of that waiting for memory that had been prefetched. |

## Why direct fills had been rare, and retries many

Once a node was overloaded, a miss waited its turn for a direct fill only if its cache was known to be at hand. Only a direct fill could show that. So a cache that
met overload first never made one: in one run of four queries there were none at all, and 39,000 forwarded reads in four seconds. One key in sixteen is now tried out of turn.

Waiting for a turn also costs more than most fills, and a read that waits 20 ms is refused. That is the likely source of the retries.

## Figures

Both builds had no profile, and differ only in `view`. **Each figure is one run, on a host so busy that loading the same data took from 8 to 16 s.** So trust the counts more than the rates.
Three nodes of one core, saturated, after 15 s:

| pages a second, and retries in 8 s | `ff84a342` | thrift alone | and quick fills skip the queue |
| --- | --- | --- | --- |
| `docket` | 4,263; 17,911 | 7,089; 13,492, and 5,984; 9,778 | 15,515; 2,923 |
| `huddle` | 4,956; 459 | 6,716; none | 6,292; none |
| four hard shapes: a count over an inequality join, an order by a correlated `max`, a `NOT EXISTS` for each user, and cursor pages | 22,632; 5,735 | 18,258; 4,534 (the run with no direct fills) | 23,414; 7,199, with only 2.5 cores to be had |

In the last column, the two applications' nodes were thrifty from the start, and quick meant 60 µs. **The code as it stands did not repeat that:** its one run of `docket`
gave 6,030 pages a second and 14,319 retries, with 2.7 cores to be had. Whether the host, the 40 µs or the later start of thrift made the difference is not known.

- **Quillhouse gained nothing, and may have lost.** At scale 0.002 and 60,000 requests a second, 22% of reads were fills, against 19%, though a third as many took the slow way.
  Most of the extra fills were of resident pages of comments, which stay parked while renames spoil their memos. It took 2.17 cores against 1.62, and missed the limit on latency.
  But code that had not changed also took 1.2 to 1.7 times as long in that run.
- **Hits may be less well shielded from a flood.** In `bench overload`, their p99 was 13 and 17 ms where `ff84a342` had 8.5, while 26,000 and 31,000 cold reads a second were served and not 22,000.
  But it was also 4.9 and 9.6 ms before the flood, against 2.9, so the host may be why. If not, `A_TURN` in `view/src/serve/direct.rs` is too long.
- **Text results**, 20 rows for each of 8,000 keys, read five times each by `pgbench`: a node took 32, 34 and 34 µs for prepared, unnamed and simple statements, and then 24, 17 and 20.
  Before it had become thrifty it took 38, against 31.

**Thrift makes no difference to Quillhouse that we could show.** One build ran at saturation on three one-core nodes, at scale 0.003, beside a compiler. In order, `auto` served 69,554 reads a second (with 2.7 cores to be had),
`never` 83,591 and 96,150, and `auto` 93,106. Each hit 79 or 80%. That was before `f717a60e`, which has a parked page catch up once its memo is spoiled, and which is not timed.

## Wrong guesses

- **That memos would raise Quillhouse's hit rate.** A feed shows fifty counts and names, and one of them has nearly always changed. A circuit's cells take that for
  nothing, and a memo cannot. With memos valued as if three reads in four found them fresh, they took room from circuits, and lookups rose by a sixth. Their value is now measured,
  and a key whose memo is spoiled by a decoration soon gets a circuit.
- **That the sketch's counts show which memos are of use.** A scan of cold keys inherited hot keys' counts, and pushed out resident results. Only memos that have been repeated now earn room.

## What is left

- A memo whose decoration has changed could look up just that one. That would let feeds use them.
- A direct fill is no faster than it was: about 27 µs on Quillhouse's mix, by the shares of one profile, where the prototype takes 5.
