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
