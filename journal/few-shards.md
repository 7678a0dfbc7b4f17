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
| a second applying thread | the first is 80% busy for ten seconds, a core is idle, a thread is free, and each half has a fifth of the load | New. The leader measures it (`shard/src/service/scales.rs`), hashing the keys of one call in eight. |
| a smaller snapshot | 16 GiB, while the shard has nowhere to go | Reasoned. |

No load splits a shard if over an eighth of its operations are in writes that would span the halves. At three times the cost, those add a quarter to its CPU.

Groups used to get their applying thread by their id. With few of them, two could share one while another was idle, so each now takes the thread that has fewest.

We had thought that `--shards 1` gave one shard. At the standard scale the old rule for hot shards split it 30 s into the load, since one shard always has more than its share.
