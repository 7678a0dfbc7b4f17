# Digests

Every node hears every change. It unpacked each shard's report, hashed its keys and sorted an index. Then it unpacked the report again for each mirror, for each index and for its results, and a mirror made a new block
for every count. At 600,000 writes a second that was reckoned at 0.8 cores on each node. The aim was 0.25, or 0.5 µs for each *name*, which is one changed key in one epoch.

**Hearing now costs about half as much, and the aim is missed.** `ff84a342` had the old notices and packs, which are now only read by the migration.

## What it gained

Six simulated nodes heard a quarter of that load: 150,000 writes and 86,000 names a second, from 100 shards.

```sh
simulated-quillhouse --nodes 6 --shards 100 --write-beat 20 --rate-each 28000 --write-share 0.893 --client-rate 20 \
  --scale-each 0.0004 --view-memory 10000000 --storage-cache 200000000 --seconds 3
```

This is one profile of each build, on a very busy machine, and all nodes share one processor's caches. The rest of the simulation took 1.42 times as long in the second run, partly because its driver was less optimised.
So the truth is probably between the last two columns.

| µs for a name, on one node | before | after | after, divided by 1.42 |
| --- | --- | --- | --- |
| decoding | 0.37 | 0.18 | 0.13 |
| the timeline, the touch table, and waking writers | 0.25 | 0.27 | 0.19 |
| mirrors | 1.97 | 0.69 | 0.48 |
| gathering the changes that results want | 1.08 | 1.24 | 0.87 |
| **hearing** | **3.7** | **2.4** | **1.7** |
| beside that: feeding indexes | 0.56 | 0.18 | 0.13 |
| rolling windows | 0.26 | 0.12 | 0.09 |

The sequencer's ledger, which now merges the columns, takes about twice as long: 0.4 µs a name on each voter. **Frames grew**, from 19 bytes a write to 26, and from 49 to 63 on 400 nodes with few writes.
Probably that is because a pack wrote each value once, and a body shares only whole changes and the ends of rows.

Gathering is now half of it. A quarter of that searches the B-tree of routes, and much of the rest copies bodies out, among them every move in the site-wide ranking.

## Choices

- **The sequencer merges the columns, not the relays.** A reader then has one column for a source and not one for each relay, and a frame needs no digests' ids or lists of accepted spans.
- **A notice that has a body is sent without its hash.** The receiver hashes the key, but sorts nothing. A relay does not even do that for a report.
- **A key's notices in one span all have bodies, or none has.** Three readers each used to work out which riders a pull replaces.
- **A mirror has a frontier, not stripes.** Changes come in order of hash, so one number says which keys are at the new epoch. A reader still takes one lock for a batch, and the writer holds it for 32 keys.
  With stripes a feed would take over a hundred locks (reasoned).
- **A count is overwritten in its block.** A flat table of counts would be a second kind of mirror, with its own seeds and checksums. This way serves any row that keeps its length.
- **The timeline may take 512 MiB for frames within their retention**, and still only 32 for rosters or older frames. They are not kept compressed: by our reckoning ten seconds of the target are about 300 MB.
- **A frame of very many shards no longer counts as a large write.** At the target every frame would have given slow views their three seconds.

## Wrong guesses

- That sixteen bytes for each notice could be sent as they lie. A report of counts became over twice as long, and `a_node_leads_again_once_its_link_is_wide` failed.
- That gathering was a twentieth of hearing. That was measured with hardly any reads, and so with few results.

## Not built

- *A sieve before the routes.* It would save up to a quarter of gathering, but must forget keys and grow without a pause.
- *A step that stops at a ranking's window.* A body can be read only up to a place, and rolling does so. But the maintainer does not know the furthest place that a key's readers need.
- *A relay that passes a frame on before it has read it.* It passes on the same bytes, but first checks that they are of its history. That is about a millisecond at the target (reasoned).

## Messages

[The tick](tick.md) had taken a write on 400 simulated nodes from 39.4 messages to 43.4. It is now 40.7. A busy root sends no heartbeat beside its frames, which saves 2.0. A shard's labels wait for the node's next *done*,
which saves 0.3. The other 0.5 were [late seeds](bugs/a-new-index-waited-for-its-mirror.md).
