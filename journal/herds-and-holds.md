# Herds on cold keys, and pages beside a lost shard

[Deleting cells](deleting-cells.md) left two promises weaker than it found them, and four things to do. This entry mends the promises, and says where the rest of a read's time in `crates/view` is.

## A herd shares what is being fetched

**The problem.** 150 lists with one costly element in common made 60,300 lookups, where B11 allows about 1,350. Their test had been changed to warm that element first. It is back as it was.
On a busy node, the readers of one cold key each ran its program and fetched its keys.

| option | |
| --- | --- |
| Share only what is fetched from other nodes, where a lone key's fetch is shared | *Reasoned:* a third of the test's lookups are of the node's own replicas, and a straggler finds the fetch over. |
| Put back the boards that were deleted | They worked, in 290 lines with their own tables, timer and narrowing of windows. |
| **A flight for each range, at one epoch** | Chosen (`shard/src/client/commons.rs`). It is the same single flight as elsewhere. A list's flights linger for half a second, and a page's leave excerpts. Ranges must be equal, where a board let a wider one serve. |
| That alone, for one key's herd too | It spares the other nodes, but each reader still runs the program once for each level. So **a reader also waits for the page of one who is fetching for its key.** |

| in the simulator, 150 readers from cold | without | with |
| --- | --- | --- |
| lists with one element in common, quiet nodes: lookups | 60,300 | at most 1,353 |
| the same on one busy node: lookups that the others served | 12,255 | at most 551 |
| one key on three busy nodes: lookups | 15,840 | at most the 2,544 of one reader on each |

Each row has only its own mechanism turned off. A range that is being written is still fetched once in each epoch that has readers of it, unless it is fetched alone.

## A page that nobody reads

**The problem.** A page holds the keys that it has read from other nodes. Its program could still need a lost shard in four ways, and each has a test in `residence.rs` that failed without its fix.

| | the fix |
| --- | --- |
| A new row names a key that the page never read. | A task runs such pages again, within a fiftieth of the node's time (`view/src/serve/tend.rs`). It visits only caches that probe a source which is not at hand, so a node with its mirrors pays nothing. |
| Its mirror was dropped in a lull, or its replica moved. | The same task sees that a source's lookups have come to need more calls, and runs all of those caches' pages once. The moved replica has no test. |
| Its mirror is dropped after the shard was lost. | No mirror is dropped while a shard is stopped. |
| It is still a circuit from quieter times, which rounds passed over. | They no longer do, if its cache probes other nodes. |

*Rejected by reasoning:* routes from held keys to pages, which would have writes visit pages again, and would miss a first key that is local. Holds on a mirror's keys, which would cost every run a hundred allocations for a rare loss.

**What is left.** A change in the last quarter of a second before the loss, or longer ago on a node whose spare time does not get round all its pages. A mirror in slices is seeded again if its pod loses a node.

These changes moved the simulator's timing, and one seed then showed [an older bug](bugs/a-page-claimed-epochs-before-its-cache.md).
