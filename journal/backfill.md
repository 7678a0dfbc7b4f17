# Building a cache under load

## The problem

`CREATE CACHE` reads every row of a table, in logged steps that each replica applies. A shard that was being
written paused for twice as long as its last step took, so that it gave the backfill a third of its time. We
thought that this bounded the cost. But a node has a dozen replicas, and a dozen thirds kept its cores full.

We saw it by creating an index on 1.7 million votes while the mix ran at 20,000 requests a second, on three nodes
of one core. One run each, on a busy machine:

| the pause | the worst query's p99 in each second | longest write | `CREATE CACHE` |
| --- | --- | --- | --- |
| without a backfill | 1 to 4 ms | about 25 ms | |
| a third of each shard's time | 39 to 315 ms | 1,229 ms | 16 s |
| **a third of the node's threads, shared among its replicas** | 4 to 20 ms | 106 ms | 27 s |

## The choice

The second. It needs no coordination, since each leader takes the other nodes to be like its own. A token that a
node's leaders pass round was reasoned away: the followers do as much work, and they do not hold it.

Reads still miss the 5 ms limit meanwhile. A step is 1,024 rows, which holds a core for some milliseconds, and
smaller ones were not tried. A shard that gets reads but no writes does not pause at all.
