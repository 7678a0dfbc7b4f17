# Moving a replica as files

Rebuilding a dead node's replicas took the survivors' read p99 from under 10 ms to between 0.4 and 2.3 s, and got 14,000 reads refused, to copy under 1 GB. A snapshot came at a fixed 128 MiB/s.
It was written to the store as chunks, and then again key by key on an applier. The store took both for a bulk load, so compaction stopped resting too. The last commit with that is `ff84a342`.

## Options

| option | why not, or why |
| --- | --- |
| Send RocksDB's own files. | All shards share one store, so each file has other shards' keys, and old versions. |
| The sender writes files, and sends their bytes. | All the work falls on the leader, which also needs room for them. |
| **The sender reads keys in order, and the receiver writes the files** (`store/src/parcel.rs`) | The two work at once, and the simulator's store takes the same messages. |

The files mostly land in level 0, since some file of each lower level straddles the shard's hashes. So they are large, and installing waits for compaction at ten. One file for a whole shard was the first plan,
but its filters would have taken hundreds of megabytes while it was written.

## The pace

A copy has no set rate. Its threads have compaction's priority, and [rest as it does](compaction-pace.md). Before each chunk of 512 KiB, each end also stands in its worker's line, and then rests for 50 times as long as that took,
up to 200 ms. That wait is what a reader feels, and it is nothing on a quiet node. Other factors than 50 were not tried.

## Measured

`bench rebuild`, on five nodes of one core with 8 million rows, at 56,000 requests a second. The peak was given and not searched for. The usual p99 shows that this was over 70% of it,
on a machine whose other cores were overloaded. The new build had other changes too, and neither had a guiding profile. These are all the runs.

| | usual p99, ms | worst second's p99, ms | seconds over twice the usual | reads refused | worst fall of all hits, points | the rebuild |
| --- | --- | --- | --- | --- | --- | --- |
| before | 12 | 5,500 | 35 of 38 | 140,000 | 15 | 20 s |
| after | 18, and once 546 | 300 | 2 of 74 | 0 | 14 | 10 of 12 replicas in the 35 s that it was given |
| after, cut short | about 20 | about 750 | about half | over 10,000 | 16 | about 63 s |

**The aims are missed.** The copy no longer swamps the survivors, but their hit rate decays for as long as a node is away, and in the second run the misses overloaded them. Both recovered in the second or two in which
the returned node's absence ended. With no rebuild at all, a smaller cluster lost 10 points in 50 s. So we suspect the [guests' room](bugs/x13-a-crash-churned-the-survivors.md), which was 220 KiB here:
a hot result that is dropped meanwhile can come back only as a guest. That is not confirmed.

Draining one idle node of four copied 405 MB. On three crowded cores that took 11 s with either build. With the ten seconds after, it took 19 s of CPU and not 38, and a receiver peaked at 160 MiB and not 400.
On cores of their own it took 5.6 s, which is 70 MB/s, and **far from a disk's speed**. Each end handles about 220 MB for a second of CPU, and compaction took as much again on the same cores.
