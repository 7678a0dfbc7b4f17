# A fill that runs where a hit does

## The problem

At `bbb366f` a miss cost 8 to 40 times what a prototype needed for the same answer: 10 µs against 0.25 for a count, 37 against 5 for
comments, and 157 against 19 for a feed. Asking a key's owner cost another 30. The time went to flights, futures, windows, a page that was built
only to be rendered, and circuits for keys that were soon evicted. An aggregate, a union or a nested ranking always built a circuit.

## The choice

- **One flat evaluator for every operator** (`view/src/dataflow/flat/`). It works on a few buffers that each thread reuses, and writes the reply
  straight from them. `249d4acf` was the last commit with `flat.rs`, and with loans that were for all keys or none.
- **Sources lend key by key.** A mirror or a replica shows its entries in place, and a *haul* copies those that can still rank. Only the keys that were not lent are looked up.
- **A direct fill is that evaluator, polled once, inside `Views::hit`** (`view/src/serve/direct.rs`). Its sources fail where others would wait. If one does, or the
  fill takes 2^21 steps, the read goes the slow way. Its time counts against admission's slice, and once that is used up it waits for a turn.
- **Keeping a key has to be paid for.** A cache may spend half a percent of a core on keeping and forwarding keys, as before. Past that, with memory full, it forwards nothing, and a key gets
  one try at being kept each time that its direct fills have cost as much as a try does: every 2 to 32 reads, by measured time.
- **A mirror's block has a directory, and a checksum for each 128 bytes.** A probe used to walk the block's keys and hash all of it, up to 32 KiB for one entry.

## Options

| option | what came of it |
| --- | --- |
| Rows in the wire's format | Not built. *Reasoned:* it needs a copy for text and another for binary, and a small integer takes 12 bytes in place of 2. Rendering is 6% of a direct fill. |
| A synchronous evaluator beside the waiting one | Not built. *Reasoned:* a second copy of every operator, to save one box for each operator's input. |
| Replies without circuits, checked by stamps | Not built. In the profile below, all of `view` outside hits and fills is at most 7% of the work, which bounds its gain. |
| No checksum on a probe | Not tried. A damaged block would give wrong answers for as long as it stayed. |

## Wrong guesses

- **A bound in time.** Caches whose direct fills averaged over 150 µs went the slow way, whose own times then had to bring the average down. On a busy machine a fifth of the
  misses were still forwarded. We blamed that bound, without proof, and it is now in steps.
- **Leaving a full slice to the slow way.** A saturated node then forwarded 1,790 reads beside 6,125 direct fills, just when that cost most.
- **Making every key pay, and never forwarding.** The simulator found three costs on quiet nodes: a herd on a guest made 46 fills and not 2, a key that was read twice
  never displaced another, and survivors gave up a fifth of their keys before they learned that a node was dead. Hence the allowance.
- **Filling a list's part directly on its second read** filled a costly part again while its first answer still lingered.

## Figures

Each is one run of a build with no profile, on a very busy machine. The newer build also has other changes, to the store, to applying and to the beat, so
**the gain of this one alone was not measured**, and neither was that of the mirrors' directory.

Quillhouse at scale 0.003, with 25,000 requests a second on three one-core nodes:

| | `249d4acf` | with direct fills |
| --- | --- | --- |
| cores at work | 2.10 | 1.40 |
| hits | 83.7% | 82.0% |
| fills that were direct | none | 92% |
| forwarded reads, for each request | 0.076 (at `bbb366f`, in another run) | 0.016, about what the allowance permits |

**A direct fill averaged 33 µs**, over a mix of 54% counts, 25% comments and 20% feeds. The prototype's prices make that mix about 5 µs, so the aim was missed.
A quarter of the time is in the store, a quarter in the mirrors, and the rest is spread over keys, sorting and rendering.

**The three other applications gained nothing.** On one saturated core with 32 MiB, `bazaar` went from 3,791 pages a second to 3,985, `docket` from 2,922 to 2,819, and
`huddle` from 2,537 to 2,512. `huddle`'s retries rose from 115 to 2,107, for a reason that was not traced. Only 15% of `docket`'s fills were direct, and 8% of `huddle`'s, and the slow way still took
30% of their CPU. The likely cause is lists: a part is filled directly only while the slice lasts, and has no way yet to wait for a turn as a whole key does.
