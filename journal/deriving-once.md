# Every replica derives for itself

Each replica of a shard works out for itself how a write changes the counts and rankings. The leader could do that once for all.

Writes had a fixed cost of 1.2 of the six cores, and each cost 175 µs on top. The aim was to cut both.
**It was missed: nothing here made a write cheaper.** This page says what was measured, so that it need not be again.

Where the apply threads' time goes, from one profile under the mix at 740 writes a second, on a busy machine:

| | share |
| --- | --- |
| deriving sources, with the rows that it reads | 20% |
| running the ops, mostly asking RocksDB whether a vote exists | 12% |
| the write buffer | 13% |
| patching cached buckets, and undo | 7% |
| the sequencer's own entries | 9% |
| going to sleep and waking | 11% |

The allocator is a tenth, spread over all of these.

**Deriving at the leader and shipping the changes was not built.** Followers would still write the buffer, the buckets, undo and
the change log. They would save the first two rows, on two replicas of three: a fifth of apply, or about 0.07 of six cores. For
that a log entry would carry a title four times where it now has two integers, and a leader would have to run entries before
they commit, and take them back if it is deposed. **One round for each pair of nodes** is what [the beat](write-beat.md) already gives: about
20 packets a beat among three nodes, which is an append, its answer and a notice of commit each way, plus the sequencer's.

The variants that were run instead are with [the write buffer](write-buffer.md#does-it-still-earn-its-lines).

## A second try at halving the cost

It **was missed again**. Three nodes of two cores took 1,500 writes and 8,500 reads a second on a busy machine, in one profile:

| | share of all CPU |
| --- | --- |
| applying: deriving 3, the ops 2, the buffer and buckets 3, reading RocksDB and the disk 4.5, and the rest | 19% |
| going to sleep and waking, on the workers, which the profiler itself makes dearer | 12% |
| peers' sockets | 8% |
| the log: each sync writes the data, then the inode, then flushes | 8% |
| keeping results and mirrors current | about 8% |
| Raft itself, and the leaders' reports | 6% |

**Deriving at the leader** would spare two replicas of three about half of the first row, and have them decode larger entries. That is 5% of
the whole, so it was again not built. Two more designs were reasoned away, each worth under 2%:

- *Followers commit by themselves*, once they and the leader have synced, which saves the notice of commit. But a leader's word that it has synced
  may arrive after it has restarted on an old disk and voted for another, so [recovery](recovery.md) would need a new rule.
- *The sequencer waits for one follower only*, and the other syncs with its next beat. Then one slow disk delays every epoch.

Two things were kept. The sequencer's followers are woken to apply ten times a second, and not for each epoch. And [a node under overload
beats half as often](write-beat.md#a-longer-beat). Together they took syncs from 910 a second to 490 at saturation, and the
apply and log threads from 0.45 cores to 0.34, in one run of each on three one-core nodes.
