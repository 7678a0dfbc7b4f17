# A node's return: a replica in several strands

## The problem

A lost replica was [copied](parcels.md) at about 20 MB/s, and a full server has 200 GB. Three nodes at scale 0.01 show it: one comes back with an empty disk, and is sent 1.8 GB of keys in one shard. That took 80 s.
The disk wrote 2.2 GB/s with a sync, so **the limit is about 2 s,** with the start.

- A replica was one stream, with one thread at each end. Its 27 million rows took each end 7 to 11 s of CPU, so even a quiet machine could not pass 200 MB/s.
- Both threads slept after every 0.25 ms, so as not to keep a core from clients, even on nodes that had none. On a crowded core each sleep can end in a wait for the next tick.

## What changed

- **A large snapshot is cut by size into up to 16 *strands*,** which are read, sent and packed side by side into one parcel. Each is a run of keys, so their files do not overlap. The node's budget still paces every chunk.
- **Background work does not rest while its node has no clients.** That goes for compactions too.
- A file ends with its table, so that it does not straddle other shards' keys and land in level 0. *Reasoned:* it was not measured with several shards.

Nothing stored has changed.

| seconds until the node is `up` | before | after |
| --- | --- | --- |
| no clients; the sender has three cores and the receiver two | 80 | 7.5, 10.6 |
| 14,000 requests a second on the other two, of one core each | 40 | 19 |
| the mean wait of a request on the busier of those meanwhile, ms, and beforehand | 0.21, 0.11 | 0.32, 0.04 |

These are all the runs but one, on a machine with three runnable threads for each core, whose load also changed between them. In that one the disk filled up, and the receiver rightly refused the copy again and again.
The two changes were not measured apart. The runs had two strands for each of the sender's threads. It is now four, since the last 400 MB took as long as the rest, which we put down to the votes' small keys. That was not measured again.

The node was ready for clients after 1.4 s without load and 3.6 s with it, and read from its peers meanwhile. Its results are not warmed.

**The aim of twice the limit is missed by two to three times.** Five cores allow 3.5 to 4 s for this much work, and nearly all of it is RocksDB's, for each key.

## A bug that this brought

The chunk that completes a snapshot was sent only once all others had been taken, and we took that for proof that the receiver had them. But any strand's first chunk begins a transfer. So a receiver that restarted after taking whole strands
could begin again with the completing chunk, if that was its strand's only one, and **install a part of the replica.** It was found by reading, within the hour, and was in no release.
That chunk now says how long each strand was.

## Next

1. **Send whole files.** [The first design](parcels.md#options) ruled that out because each file has other shards' keys. That is true only of level 0 and of files at a range's ends: most of a large store lies in last-level files that are wholly one shard's.
   Those would cost no work for each key, which matters most to a sender with clients. The upper levels would follow as keys and deletions, which RocksDB's iterators do not show, but `rocks/direct/format.rs` can read.
   Whether RocksDB will take such a file over a range that was just deleted was not tried.
2. **On forty servers a node with an empty disk was ready only after 47 s,** against the aim of 15, under load and before this change. Its mirrors are 730 MB, so that is about 15 MB/s, beside its replicas. Each source has only 0.5 MB in flight.
   On such machines a seed's call took 20 to 28 ms, so that window allows about 20 MB/s. **A node's mirrors now share 2 MB more, while they have a donor.** In the simulator, one round trip of 24 ms then brought 2.7 MB.
   It was not run on real machines. If those calls were slow for the network's bandwidth, this gains nothing, and strands should wait for the mirrors. The node at the top of the donors' tree still reads the shards, eight seeds at a time.
