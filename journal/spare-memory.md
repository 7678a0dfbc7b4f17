# Charts may borrow from the cache of buckets

**Problem.** With a storage cache of a twentieth of the tables, [a read cost 36% more](source-keys.md#where-that-loss-is), and RocksDB had 16% of the samples.

The guess was right: [charts](blocks.md) had no room. They have a thirty-second of `--storage-cache`, and as much again if RocksDB's filters leave it, which in a small cache they do not. At scale 0.003 all the charts take 2.9 MB, and 24 MiB gave them 0.8.
That went to the upper levels, and none of the last level's 42 files had one. A read needs every level's, so those that it had were of no use either.

| option | why, or why not |
| --- | --- |
| Give RocksDB half of the cache | It comes out of the mirrors, and [on disk](on-disk.md) they only just fit. *Reasoned.* |
| Page RocksDB's filters sooner | Only rewriting a file unpins its filter, and on disk each insert would then read one. *Reasoned.* |
| Smaller charts | Eight bytes for a page in place of 13 is not the four times that were needed. *Reasoned.* |
| **Charts take up to half of what mirrors and excerpts leave** | Chosen (`store/src/spare.rs`). They take only what they use, so an ample cache is as it was. |

If mirrors grow later, the last level's charts are shed within a second, but never so far that one would be drawn again at once.

## Measured

Three one-core nodes at scale 0.003, on crowded cores. One program with a switch, one run each.

| | without | with |
| --- | --- | --- |
| **24 MiB, 12,000 requests a second** | | |
| files of the last level that have a chart, of 42 | 0 | 41 |
| RocksDB's share of the workers' samples, % | 5.2 | 0.1 |
| µs for a request | 113 | 109 |
| **`--on-disk --saturate`, so 38 MiB** | | |
| files of the last level that have a chart | 12 | 21 |
| reads a second | 53,200 | 59,800 |
| KiB from the disk for each | 2.1 | 1.6 |

The machine's noise is larger than either difference in time, so trust the counts. The run without also had seven more files in level 0 at 24 MiB.

Against `8c35c5ac`, `--on-disk --saturate` at that scale served **90,200 reads a second where that served 62,100,** with no wrong answer. It is one pair of runs of 8 s, on cores of their own, with no guiding profile. Most of that gain is from earlier changes.

## What is left

- **Some of the loss stays, and was not measured again as a whole.** Without a mirror a feed reads its authors' buckets, and a cold one still costs a read of a file and decompressing it.
- The write buffer is as small as the charts were, so a small cache compacts more often. It could borrow in the same way.
