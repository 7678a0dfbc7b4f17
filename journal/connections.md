# Connections, the balancer, and other things that grew with the cluster

## Connections

A node had a connection to each peer, for each lane that it used, in each direction. Every node writes to every shard, asks
every owner, and reads from a third of the others to build an index. On 1,000 nodes that is millions of sockets, each used once
in many seconds. One machine with 125 nodes had 218,000 while an index was built. With 64 KiB to read into at each end, that
took 29 GB. Read buffers now start at 2 KiB, but that left the sockets.

The options (reasoned):

- **One connection for each pair**, with the lanes and both directions on it. That saves a factor of up to eight, and is still
  quadratic. A snapshot or a large reply would also stand in front of Raft's heartbeats, and one task would read all that a peer
  sends, which a cluster of three would feel. Not built.
- **Close the least recently used.** Traffic that is spread evenly would then pay for a handshake on most calls.
- **Chosen: above 128 nodes, a casual call goes by way of a third node** (`host/src/onward.rs`, `epoch/src/grid.rs`). Ids form a
  square, and the call goes along a row and then a column. A node then has about 2√*n* peers on a lane: 62 of 1,000. A pair that
  makes 16 calls in 2 s gets a link of its own, so a pod's members and a busy cluster's nodes pay no extra hop. So does a pair whose
  go-between has failed it. The price is two more messages and one more hop for a casual call.

Building an index on 100 simulated nodes opened 33 connections from each, and opens 17 by way of the grid. We had expected 99
before: a node reads from a cover of the shards, and not from every leader. On 1,000 nodes that would be 333 against 62 (reasoned).

A connection that is idle for a minute closes, as before. Beyond a burst of 128, new ones are opened 2 ms apart, except for Raft's
and the tree's. A socket used to be bound to the node's address before it connected, which takes a port for that connection alone, so
200 nodes on one address ran out. It is now bound only if the system would pick another address.

### Later: both directions, and go-betweens on the caller's machine

A link that carries one direction makes its receiver send a packet of its own to acknowledge each message. A node now also sends on the
links that its peers opened, which halves the sockets. If both dial at once, both keep the lower address's. Lanes still have a connection each.

The square of ids sent a casual call across the network twice. Rows are now whole hosts of one zone, and the go-between is in the caller's row.
With 25 nodes to a machine it is always on that machine, and a node has 24 local peers and 39 remote ones on a lane.

What runs out is a *machine's* sockets, so a node that has one to itself now connects directly in clusters of up to 512. That takes the extra hop
out of the simulated 400 nodes, at the price of up to 399 peers on a lane. With pods of about twelve (`--storage-cache 425000` and `3540000`), one run each:

| for each request | 48 nodes | 400 nodes | ratio | before |
| --- | --- | --- | --- | --- |
| calls for reads and maintenance | 1.80 | 1.66 | 0.92 | about 1.4, with the extra hops |
| bytes from peers | 2,533 | 3,303 | 1.30 | 2.2 |

What still grows is the frames. Above 512 nodes the hop is back.

## The first node's memory

On 1,000 nodes, the one that `init` ran on had 363 MiB against the median's 62. It led the sequencer, and so encoded the cluster's
state for each of the others at once. The state itself grows with the cluster, so this is quadratic. Node *i* now gets its state from
node *i*/8, and only the first 63 get it from the leader.

An earlier try, which sent joining nodes their state on the lane that they joined by, did not help
(320 MiB before, 363 after). It stays because it saves each a connection.

The encoding was our guess from reading, and it was only part of it. On 300 and 400 local processes *all five* voters were large, at up to three
times the median, and the larger ones had more threads. Nodes that fall behind fetch old frames from the voters, and each such read took a
blocking thread with megabytes of heap. At most two now run at once. **Neither change has been measured at that size**: the one try
overloaded the machine.

In the simulator, with 260 requests a second on each node and 23% of them writes, the sequencer's leader used twice the median's CPU on 60
nodes, and less than that on 200. The busiest node used 2.4 and 13 times the median's. On 60 nodes it was an owner of hot keys, asked seven times
as often as the median; view memory was tiny in those runs. Simulated messages cost no system calls, so relays look cheaper than they are.

## The balancer

Under a steady load on 40 servers it copied 60 MB of replicas a second (and 10 to 30 in earlier runs). A shard's weight counted the keys looked up on its leader.
Those follow hot keys and each reader's choice of replica, so every move changed the weights that had caused it. The weight is now
the shard's size and its *writes*, averaged over about 80 s instead of 20. Reads no longer split a shard either. A test moves a key
with eight times a shard's usual writes to another shard every 30 s, and expects no move.

That was not all. The next run on 40 servers split 35 shards in 93 s, beginning a minute after the cluster had formed, and moved replicas after
them. A shard splits when it is busy and has twice its share of the load, but the share was reckoned as if each node had four shards. With
one each, *every* shard had four times its share, so any bulk load split them all (reasoned from the log). The share is now the plain average.

## The table of touched keys

A lookup asks this table whether a key has changed since an epoch, and searches the timeline if it may have. It had 32,768 buckets.
At 180,000 changed keys a second, three quarters of idle keys would seem to have changed in the last quarter of a second (reasoned).
A large fixed table would cost every lookup of a small cluster a miss in the processor's cache. So it now doubles and halves with the
rate of writes, up to 8 MiB, and its test has under 6% at that rate.
