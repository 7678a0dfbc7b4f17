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
