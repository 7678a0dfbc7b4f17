# A shard must not cost by existing

**Problem.** Three nodes began with twelve shards, so that they could grow before any split. All twelve were on the same three nodes. Nearly every write was then a log entry of its own,
every node led and reported at every tick, and a transaction on two rows spanned shards eleven times in twelve. That takes three epochs and 18 syncs, where one shard takes one and six.

## Options

| option | |
| --- | --- |
| **Begin with few, and split only where that pays** | Chosen. No format changes. Clusters that exist keep their shards. |
| Let shards on the same nodes share their work | [A spike](gathered-shards.patch) put all leaders on one node, and made one write of the store for all the shards of a pass. It cannot make a transaction a single entry, since each shard has a log of its own. |
| Merge shards | Not built. It is the only way for an old cluster to gain as much. The cut, the change logs that indexes and mirrors pull, and the memory of requests would all have to outlive a shard. |

Three nodes of one core, with their clients on a fourth. The machine was overloaded by other work, so the worse runs say more of that than of the design.

| | twelve shards | twelve, gathered | one |
| --- | --- | --- | --- |
| Quillhouse at scale 0.001 and 20,000 requests a second: cores at work | 1.44, 1.39, 1.16 | 1.35, stalled, 1.03 | 1.27, 1.35, 1.13 |
| `pgbench -N`, 64 clients, a second | 2,475, 2,482, 2,351 | 2,360, 2,396, 2,124 | 1,807, 3,091, 2,894 |
| TPC-B | 578, 571, 547 | 620, 616, 637 | 647, 754, 725 |
| a hot counter | 263, 140, 254 | 256, 255, 257 | 227, 373, 318 |
| its syncs for each transaction | 17 | 12 | 6 |
| `COPY` of 2.65M rows, seconds | 8.9, 8.7, 7.2 | 9.9, 7.9 | 9.2, 8.2, 7.3 |

Only the first line was run in turn. For Quillhouse, gathering gains about as much as having one shard. For transactions it gains nothing.

## How many to begin with

One, if every store holds every shard. Otherwise one for each store, which is what 25 or more had already, so forty servers load and write as before.
One for each three stores would leave two of them leading nothing, give each one applying thread, and send all of a dead store's data to a single other.

## When a split pays

| it buys | when | |
| --- | --- | --- |
| room on other nodes | there are more live stores than replicas | The old rules for size, load and growth now apply only then. A new voter, or a store in place of a dead one, used to split every shard. |
| a second applying thread | the first is 80% busy for ten seconds with at least 1,000 operations a second and no backfill, a core is idle, a thread is free, and each half has a fifth of the load | New. The leader measures it (`shard/src/service/scales.rs`), hashing the keys of one call in eight. |
| a smaller snapshot | 16 GiB, while the shard has nowhere to go | Reasoned. |

No load splits a shard if over an eighth of its operations are in writes that would span the halves. At three times the cost, those add a quarter to its CPU.

Groups used to get their applying thread by their id. With few of them, two could share one while another was idle, so each now takes the thread that has fewest.

We had thought that `--shards 1` gave one shard. At the standard scale the old rule for hot shards split it 30 s into the load, since one shard always has more than its share.

## Larger nodes

One node of four cores, which it shared with the generator, loaded 21M rows with all five caches. Each is one run.

| | seconds |
| --- | --- |
| four shards, as before | 40.5 |
| one shard that may not split | 66.1 |
| one shard, under the first version of the new rule | 65.4 |

So **a first load into a large node is 1.6 times slower until the shard has split.** The first rule never split it: a batch of a load has keys in both halves, and was counted as a write that would span them.
Its rows now count one by one. That was not timed again. Three nodes of two threads on four cores loaded the standard scale in 74 and 76 s without a split, and were not compared with twelve shards.

A build is bound by its round trip on one shard. `CREATE CACHE vote_count` took 34 s there, against 19 s on two. Builds have since kept two steps in flight.

Neither forty servers nor a shard of over 2 GiB was run. The rule for size has only its unit test.

## The run that could not connect

Earlier, one of three standard runs with `--shards 1` had no answer to a connection for 5 s after loading. **The cause is still not known.** We repeated it once with that build and twice with this one, while another client
connected, logged in and prepared a statement on each node five times a second. None of those took 0.3 s. The repeats had four cores, where the standard run has ten.
The old build's shard split during the load, and its nodes were still busy 60 s after it. Neither is so now, but nothing shows that either was the cause.

## Old clusters since

They gain from [lines of prepares](lines-of-prepares.md), which took most of the price off a transaction that spans shards. Their plain writes cost what they did. Merging is still not built: membership, tenancies, the spans of a frame
and the trails of readers all assume that no shard ever goes.

## Next

1. Gather the leaders of an old cluster whose stores all hold every shard, while it writes little. Time that apart from the shared write of the store, on a quiet machine.
2. Time the split for a thread on three nodes of four and of eight cores, and a shard of 16 GiB through a snapshot and a split.
3. Merging. A load that has split a shard leaves its transactions spanning the halves for good.
