# Keeping what other nodes have sent

## The problem

[On 40 servers](tenth-of-the-target.md) a fifth of all reads went to their key's owner, and the replies were 95% of the bytes between nodes. A node had mirrors of all that a fill needs
but the one key at which it starts: a thread's comments, a user's follows, a board's ranking. Three nodes have those in their replicas, and so forward almost nothing.

## The options

| | |
| --- | --- |
| Batch forwarded reads, or keep them within a pod | [Reasoned away](twelve-nodes.md). Neither sends fewer bytes. |
| Mirror the sources at which fills start | *Reasoned:* the comments are 6 GB at scale 0.1, and few are read. |
| Have the owner say "unchanged" of a reply that the asker has | *Reasoned:* the call remains, and one of a feed's fifty counts has [nearly always changed](memos.md). |
| Compress | Built, for what is left (`host/src/squeeze.rs`). It takes the servers' cores, which were full too, so it is used only between machines, and while a lease's renewal takes over 20 ms. Its gain and its cost, reckoned at half the bytes for 7 µs a kilobyte, are not measured. |
| **Fetch the one key, and keep it until a frame names it** | Chosen (`shard/src/client/mirror/excerpts.rs`). Source keys change far less often than the pages that show them. It takes storage cache, not memory for results. |

Excerpts replace the windows of busy keys, which were kept for two seconds. `df0d0a84` has those.

## Figures

Twelve one-core nodes, scale 0.004, 90,000 requests a second after 25 s. One run each, on builds with no profile:

| a second | `df0d0a84` | with excerpts |
| --- | --- | --- |
| forwarded reads | 11,810 | 0 |
| lookups on other nodes | 729 | 3,780 |
| bytes of replies | 44.8 MB | **3.5 MB** |
| writes to peers' sockets | 40,400 | 22,800 |
| hit rate | 77% | 71% |
| CPU for a read, less polling | 58 µs | 62 µs |
| mirrors and excerpts, on each node | 34 MB | 48 MB |

**We expected CPU to fall as well, and it did not.** Over loopback a hop to a resident result costs about what a direct fill does, and a key's first read now takes the slow way here, where its owner filled it directly.
So the gain is the network's. Fetching the key and then filling directly is what to try next.

## Twelve nodes against three

**The main number was not measured, so 80% is not shown.** Only 14 quiet cores were to be had, and two of them cannot generate enough: they stopped at 98,000 reads a second, with the servers half idle. For the same reason twenty nodes were not run.
This is CPU for a read, less polling, at equal rates for each node. One run each:

| requests a second for each node | 3 nodes | 12 nodes | ratio |
| --- | --- | --- | --- |
| 7,500 | 42 µs | 62 µs | 67% |
| 11,400, pipelined by 8 | 41 µs | 44 µs | 92% |
| 6,000, on the merged build. The three were disturbed, and got only 2.3 cores, which flatters the ratio | 65 µs | 78 µs | 84% |

The twelve missed the p99 of 5 ms in every run, before and after, with their generator over 80% busy. Three nodes were not timed before and after. They have every shard, so they keep only busy keys' windows, as they did.
