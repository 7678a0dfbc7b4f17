# RocksDB's filters: whole while they fit

This is about the reads that no [bucket](bucket-cache.md) answers.
The figures are for three nodes of one core, at scale 0.003 and 30,000 requests a second of which 6% are writes, without polling,
unless they say otherwise. Each is one run, on a machine where two runs of one program differed by 15%.

Whole Bloom filters do not fit in a small cache. Partitioned ones cured that, but with level 0 also allowed eight files, RocksDB's share of the workers'
time rose by 30%. So whole filters are pinned. Once they fill a third of the cache, new files get [smaller ones](on-disk.md#making-the-filters-fit), and only at 90%
partitioned ones (`rocks/upkeep.rs`). With `--storage-cache 12MiB` at 15,000 requests a second, a feed's p99 went
from 622 ms to 6.6 ms. With an ample cache, RocksDB's share of the workers' time was about 5% before and after.

A load left a full memtable and up to ten files in level 0, which every read then had to ask. Both are now merged a
few seconds after the bulk writes end. That compaction gets only what the workers leave, and so lasted 29 s.

Iterators are also kept between scans, which the [write buffer](write-buffer.md) allows: the disk changes only every few seconds.
