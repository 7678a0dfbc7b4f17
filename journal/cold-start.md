# A thousand nodes, cold or overloaded

## The problem

Begun cold at 24,000 requests a second, 1,000 nodes on 40 four-core machines served 1,400. Those machines carry about 400,000 small
messages a second between them, and without mirrors one feed is over a hundred calls. So a few seconds of misses are enough to swamp
the cluster, and everything that it then does to cope is more messages. Each row below is one run of a minute, with 23% writes.

| build | offered | reads/s | writes/s | what the counters showed |
| --- | --- | --- | --- | --- |
| `bbb7bde` | 24,000 | 1,157 | 259 | 236,000 hedges and 18,000 dials a second; no mirrors until the load ended |
| budgets for hedges and dials; seeds never shed | 24,000 | 8,652, then 3,697 | 1,252, then 1,868 | 20,000 hedges, but still 200,000 lookups a second, nearly all for fills that timed out. Seeding took a minute, and 80 shards had most of their replicas called down |
| mirrors before the load; wide fills rest; only gatherers scatter | 24,000 | 17,597 | 3,249 | 2,300 hedges and 10,000 lookups |
| the same run | 96,000 | 71,619 | 5,534 | 30 to 70 changes of leader a second; epochs down from 16 a second to 3 |

After the last of the changes below there were 5 changes of leader a second, and [writes reached 7,800](second-large-runs.md#1000-nodes): less of a gain than we
expected, since the machines were still full. The first run had 8 MiB of storage cache on each
node and the others 32, and the last two rows had `--write-beat 30`.

## The wrong guess

We blamed the hedges, since theirs was the largest number. With a budget they fell twelvefold, and the cluster collapsed all the same.
Hedges only multiplied a load that was already several times too much. The cure was not to be in that state.

## The loops, and what breaks each

| the loop | what changed |
| --- | --- |
| Mirrors were chosen from measured lookups, so they came only after the misses that they should have prevented. | Where a batch would call ten nodes or more, sources that the plans probe for each row are *expected*. They get the room that is left, whole or not at all, while they change little. Measured demand always comes first, so caches that nobody reads take nothing from those that are. |
| The first node of every zone read its seed from all the shards, one after another, and so did any node whose donor was late or down. | One pod reads the shards, sixteen at a time, and is never shed. The others ask their donor, which holds the call until it has the blocks, and then the donor's donor. |
| A cache's first fills were not known to be wide until one had ended, and none did. | A fill says how many calls it is about to make. Admission bounds the calls in flight, not the fills. |
| Even one wide fill at a time on each node is 100,000 calls in flight. | While a usual call takes over 40 ms, a wide fill's places rest afterwards, by the square of the excess. A fixed pause was [tried and dropped](wide-fills.md#tried-and-dropped); this one is nothing unless peers are late. |
| When the gatherer of a site-wide ranking was late, every node asked every shard. | Above 64 nodes they ask two stand-ins, and then refuse the read. |
| Patience stopped at 80 ms, so once every call took longer, every call was hedged. A late go-between earned its caller a connection. | Patience follows the usual wait. Sixteen answers pay for a hedge, and a node opens at most four such connections a second. |
| A node that was late lost its parent, fetched frames from the sequencer's voters, and was called down. Each is an event for all nodes. | The nodes' usual lateness already comes down with every pulse. Beyond 20 ms, and above eight nodes, it lengthens each of these waits (`leeway` in `epoch/src/relay/pace.rs`). |
| A node that pauses hands over its shards. With 25 processes on four cores they all pause. For each change every node copied the membership and rebuilt its tree and its cover: 7% of the CPU, and so more pauses. | Pauses shorter than the leeway and an epoch's spacing do not count. Versions of the membership share their members and shards, and the tree and the cover are kept. |

## The price

An overloaded cluster finds a dead node later: after 0.8 s as before while it is healthy, and 2.6 s at most. Across a network whose round trip
is over 40 ms, wide fills rest although nothing is congested. A large cluster spends memory and upkeep on mirrors that may never be read.

## Left alone

A cluster that restarts *under* load still begins without mirrors. It then has only the rests and the budgets, which were not run together on
many machines.
