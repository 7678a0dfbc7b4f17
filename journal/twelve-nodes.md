# Twelve nodes against three

For each core, twelve one-core nodes served 57% of what three did. The aim is 80%. **It has not been measured again**, since that takes 24 quiet cores. These are counts, and one small change.

`ff84a342` ran at 5,000 requests a second for each node, without polling, at scales 0.001 and 0.004. The twelve shared six cores. One run each:

| for each request | 3 nodes | 12 nodes |
| --- | --- | --- |
| CPU, µs | 54 | 50 |
| forwarded reads | 0.020 | **0.136** |
| lookups and pulls on other nodes | 0 | 0.002 |
| messages of the relay tree | 0.056 | 0.086 |
| Raft's packets | 0.113 | 0.095 |
| writes to peers' sockets | 0.24 | 0.50 |
| syncs | 0.045 | 0.033 |
| fills that were not direct | 0.022 | **0.055** |
| the busiest node's CPU, against the mean | 1.05 | **1.22** |

At so low a rate, sleeping and waking hide the difference in CPU. What grows is forwarding, the slow fills that follow it, and the busiest node, which sets the p99. We had expected remote lookups to grow too,
but here the mirrors were whole.

**What changed.** An owner took the slow way for every forwarded miss. It now fills directly, if the caller has no replica of the shard where the fill starts (`view/src/serve/forward.rs`). The gain was not measured.
At first it did so for every caller. But one that has the shard forwards a read only so that its key may be kept, and `cold_keys_ask_no_other_node_and_show_the_last_write` failed.

## Reasoned away

- *Batching forwarded reads.* Those of one round already share a write. At 20,000 requests a second a node forwards 2,700 to eleven peers, so it would wait 4 ms for a second one to the same peer.
- *One owner in each clique for each caller.* That makes three peers of eleven, but a key is then kept three times, and half of the forwarded reads are hits at their owner.

What is left to try is mirroring the sources at which fills start, where they fit, and moving clients or leaders off the busiest node.
On 40 servers the first thing to saturate was the network, with forwarded replies of about 5 KB each. [Excerpts](excerpts.md) came of that.
