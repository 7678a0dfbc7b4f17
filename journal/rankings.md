# Where a ranking by an aggregate is kept

`top_threads` orders a board's threads by their votes. A thread and its votes are on one shard, but a
board's threads are on all of them. The ordering can be an **index** on the shard of the board, fed
from the change logs, or be **scattered**: each shard keeps its own threads in order, and a fill asks
every shard and merges.

Commit `ee6e411` plans it scattered, and the next commit takes that out. Scale 0.001 (100 boards,
50,000 threads), three nodes of two cores, on a busy machine; CPU is of all nodes together.

| | index | scattered |
| --- | --- | --- |
| a fill, 12 shards | 253, 265 µs | 637, 672 µs |
| a fill, 160 shards | 522, 426 µs | 1,714, 2,005 µs |
| a hit, measured the same way | 49-54 µs | 42-67 µs |
| cores for 1,500 votes/s | 1.32 | 1.10 |
| CPU for a vote, at 16,500/s | 167 µs | 190 µs, of which 14 in a compaction |
| bytes between nodes for a vote | 300 | 210 |

A fill was timed by evicting the cache and reading each board through `psql`, 1,000 reads in a run.
The vote rows are one run each, and differ by less than runs of one program did.

The table flatters scattering. With three nodes every shard has a local replica, so its 160 lookups
were function calls, and most found two or three rows. On a cluster that needs 160 shards they are
messages to dozens of nodes, with up to 50 rows each, and the fill is as slow as the slowest. It also
fails if any one shard is unavailable.

Scattering has no ingestion, but it rewrites the ranking with every batch of votes. The index takes
200 ms of changes at a time, so a hot thread moves once for all of its votes in that time.

**The index stays.** Writes cost about the same either way, and only its fill does not grow with the
number of shards. `front_page` has no key to be placed by and is filled rarely, so it stays scattered.
Tombstones at the head of either kind are dealt with in [storage-libraries.md](storage-libraries.md).

## Keeping a ranking only near its top

It was not built. Moves in rankings are four in six of a vote's stored keys, but in a profile of saturating Zipf votes they were about **17% of the CPU,** half of that `front_page`.
So a threshold could give at most 1.2 times the votes, and it needs a refill from the table whenever the top drains. Workers were 43% (flat, a third of it the kernel), applying 41%, compaction 10% and the log 4%.
The largest single piece is the search for a duplicate vote, at 17%.

Votes on one thread took 2.4 µs each to apply, at 58,500 a second with rising ids. By extrapolation 78,000 a second would need a fifth of the applying thread.
