# What a node spends on each write that it hears

## The problem

With mirrors, 1,000 nodes stopped at 4,200 writes a second, and we did not know why. Every node hears every write. On 160 cores,
60,000 writes a second leave a node about 1 µs for each, for everything.

The simulator can give 25 nodes the frames of a far larger cluster, and its CPU can be profiled:

```sh
simulated-quillhouse --nodes 25 --shards 250 --epoch-spacing 25 --rate-each 2600 --write-share 0.923 --client-rate 4 \
  --scale-each 0.000008 --view-memory 4000000 --storage-cache 5000000 --seconds 3
```

That is 60,000 writes a second, an epoch every 62 ms, and 200 reads a second on each node. One run each, on a busy machine:

| for each node | before | after |
| --- | --- | --- |
| pulls a second | 46 | 0 |
| calls to the gatherer a second | 5 | 0 |
| calls to shards a second, pulls included | 58 | 2 |
| bytes of peers' replies a second | 1.03 MB | 0.43 MB |
| bytes of frames for a write | 17 | 19 |
| share of the whole simulation spent rolling the front page's window | 10% | about 2% |
| CPU for a write that is heard | about 2.4 µs | about 1.3 µs |

We had expected decoding to matter most. But the worst costs were calls that *every* node makes to the *same* shard, which at 1,000 nodes
are tens of thousands a second at three replicas.

## What changed

1. **A hot key's changes ride.** The limit of 2 KiB was for a key, so exactly the keys that everyone holds went over it, and everyone pulled them.
   Now small changes ride however many there are, up to 128 KiB.
2. **A node rolls a busy key's window instead of fetching it again** (now one use of [excerpts](excerpts.md)). A page of comments that gets
   more than a pageful between two reads is read again each time, although the node has just heard every row. The window is kept for two
   seconds. The other way was to narrow the window inside the dataflow, but operators do not keep the entries that this would need.
3. **Rolling rebuilds no row that is past the window's end**, and a pack is read into tables that are reused.
4. **A ranking's changes from all the shards are one item** for each epoch, where they were hundreds and overflowed what a parked result may put off.
5. **A relay passes on the bytes that it received**, and a mirror edits a block without copying each row.
6. **A result that its changes outran must earn its place again.** Its old reads used to let it straight back in.

## Not built

- *Frames sorted by source and hash, so that a node skips what it does not want.* A ranking that repeats another's moves would then carry each
  title again, and a node with a mirror of the counts wants nearly every pack anyway. They were [built later](digests.md).
- *Riders routed only to the nodes that want them.* It is the only design whose cost does not grow with the cluster. It needs each relay to know
  its subtree's interest, and a way for a new result to get the changes that it did not ask for in time.

## The bar is missed

On the real machines a heard write cost about 6 µs at 6,000 writes a second (one profile): less is netted at that rate, and with 25 processes on four
cores every step begins with cold caches. That is a quarter of all their cores at that rate. Add the tunnel, idle heartbeats and some ten
messages for a write to a quiet shard, and [writes stop at about 7,500 a second](second-large-runs.md#1000-nodes).

## A step does not wait for another node

On 20 servers at 11,000 requests a second each, a node's step took 7 ms on average and over 16 ms one time in ten, against 1.4 ms at a third of
that load. A write waits for the slowest node's. Each node made about one remote lookup for each epoch, and a step waited up to 20 ms for it.
It now waits 2 ms, and then parks that result, so only its own readers wait. On 40 servers at that load a step then took 5.5 ms on average, so waiting for
other nodes was the smaller part of it. The median client's write p99 fell from 289 to 208 ms, with every other change and on other machines.

We also reckoned what a flat tree, or reports sent straight to the sequencer, would save of a write's fifteen hops: four, and one. The first adds a
third to the packets of the sequencer's machine, whose queue is on six of the other hops. Neither was built.
