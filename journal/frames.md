# Cheaper frames

Every node receives every frame, so this is the one cost of a write that grows with the cluster. On 40 machines at 1,400
writes a second it was 180 bytes into each node for each write. The aim was 50, at 60,000 writes a second.

A vote is about six bytes of news. It went out as three notices of 12 bytes each, a change to a count, and a move in each of
two rankings. A move is a row that leaves and a row that arrives, so the title was there four times, less what LZ4 found.

## The options

- *Leave out the rankings' riders, and let a notice bound the places that it touched*, so that a window which ends before
  them need not pull. This was the plan. But votes follow popularity, so we expect most to go to threads that *are* in their
  board's top 50, and every node that holds that board would pull. And an index needs every change: without riders each of its
  shards would pull from every other shard, five times a second. Not built.
- *Send a move as "from this place to that".* An index has the old row. A resident result keeps none, and a window that is
  rolled backward needs it too. Not built.
- *Let a key ride only while nodes are pulling it.* It is cheapest when few are reading. At ordinary rates most keys change
  less often than a shard could remember that, so nearly every change would be pulled. Not built.
- **Chosen: send all the same information, in fewer bytes.** Nothing that reads a frame changes, nothing is pulled that was
  not, and mirrors can be fed from any rider.

## What was built

1. A rider holds its key, so its notice is no longer sent. Each node hashes the key.
2. Riders are packed by value (since replaced by [digests](digests.md)). A value appears once in a report, even an integer that is encoded one way
   in a place and another in a row. A change that a second ranking repeats is two bytes, and no longer counts against the 2 KiB
   above which a key's changes must be pulled.
3. A frame of over 1 KiB is compressed with Zstandard as it goes down the tree (`epoch/src/relay/compressed.rs`). What is left
   after packing is mostly prose, which LZ4 hardly shortens, and one report is too little to learn a code from.

| 40 simulated nodes and shards, 60,000 writes/s, 200,000 threads | before | after |
| --- | --- | --- |
| bytes of frames into a node, for each write | 70 | 29 |
| bytes of reports up the tree, for each request | 130 | 112 |
| calls for reads and maintenance, for each request | 0.139 | 0.139 |

That is one run each of `simulated-quillhouse --nodes 40 --write-share 0.99 --rate-each 1500 --seconds 1 --scale-each 0.0001`.
The three steps were not measured apart.

We had taken the 180 for the figure to beat, but most of the way to 50 comes from the rate alone: at 60,000 writes a second a
report nets the votes for a hot thread, and a frame's own overhead is shared. So these numbers depend on the skew, and will be
higher with more threads or more shards. On a running cluster the count is `tributary_peer_received_bytes_total{type="epoch.down"}`.

At first a relay compressed each frame again. It now [passes on the bytes](hearing.md) that it received.
