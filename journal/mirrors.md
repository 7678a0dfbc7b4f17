# Mirrors and pods

## The problem

A server did over 23,600 reads a second in a cluster of three, and 8,800 in a cluster of 40. Three nodes hid the cause,
since each has every shard. A feed's miss looks up some 125 keys: each author's newest threads, then a name and a count for
each row. Hashing scatters them, so the calls grow with the cluster until there is one for each key. On 40 servers a
request cost 1.5 calls, and 1.15 of those were such lookups.

To see growth cheaply we first put Quillhouse in the simulator (`simulated-quillhouse`). It counts real messages and bytes.
Its nodes have 1/250 of the data and view memory of a real server, so gateways keep few copies, and about 0.75 of its
calls for each request go to owners whatever we do. Compare its figures only with each other.

## The options

1. **Store the joins when writing**, so that the index by author carries the name and the count. A feed's miss is then two
   rounds, but still calls up to one node for each author, and a page of comments still looks up its names. Every vote also
   moves a row in that index. We built it in the schema, with two more columns and a second statement for each vote and
   rename (`ba53570`, removed by the commit after it).
2. **Mirrors**: each node keeps a complete copy, in memory, of the narrow sources that are looked up for each row. It hears
   their changes anyway. If the copies do not fit, each node keeps a slice, and a *pod* of neighbours has them all.
3. **Cache only the keys that were looked up.** Not built. Commenters are spread evenly over all users, and a feed that
   finds nine keys in ten still makes a dozen calls.

Single simulated runs. "Calls" are those for reads and their maintenance, for each request.

| | 48 nodes: calls | bytes from peers | bytes of frames for a write | 400 nodes: calls | bytes from peers |
| --- | --- | --- | --- | --- | --- |
| before (`5fc698b`) | 2.50 | 2,746 | 200 | 3.69 | 4,015 |
| owners at the starting shard, no room for mirrors | 2.33 | 2,654 | 173 | | |
| stored joins | 1.67 | 2,850 | 300 | 2.45 | 6,388 |
| **mirrors, with memory for a pod of about twelve** | 1.57 | 2,602 | 173 | 1.45 | 5,757 |
| **mirrors, whole on each node** | 0.55 | 1,946 | 173 | out of memory | |

Stored joins grow by half from 48 nodes to 400, and mirrors do not. **The bytes at 400 do grow**, for another reason: above
128 nodes, pairs that seldom talk [go through a third node](connections.md), and at 100 requests a second for each node,
that is nearly every pair. Each such reply crosses the network twice. Those extra hops are about 0.8 more messages for
each request, and are not in the calls above. At a real server's rate most pairs would talk directly, but we have not run that.

On 40 real servers, calls for each request fell from 1.5 to 0.37 with mirrors alone. [docs/scale.md](../docs/scale.md) has the rest.

## The choices within

- **A mirror is a range of hashes, not a shard.** The design that we started from had one for each shard. But a notice
  carries its key's shard hash, so a range needs nothing from shards once it is seeded, and a split does not concern it.
- **Slices are for each source.** At scale 0.1, names and counts take about 240 MB and the index by author 540. With room for
  545 MB, the first two stay whole and only the index is sliced, in three. So a count is never a call.
- **What to mirror is measured, not planned.** Nodes count the keys that they look up in batches. A tree of them sums that, and its
  root weighs it against each source's size and changes. We meant to read it off the plans, but then a thousand caches that
  nobody reads would take the room. The price is a few seconds without mirrors after a cold start.
- **Mirrors seed each other**, four from each, so a source is read from disk once and no node connects to every shard.
- **Blocks of about 384 bytes, each with a checksum**, found by position. A change rewrites its block outside the lock. A
  change also says which row it replaces, so a mirror that has missed one finds out, and drops the block.
- **A change without a rider is pulled**, with 200 ms of patience. Dropping the block would be simpler, but a busy author's
  block would then never be there, since the index that it is seeded from lags.
- **A count is no longer sent to its owner** where its source is mirrored, since a lookup costs less than asking. That lowers
  the hit rate, in the simulator from 79% to 69%, and saves calls.

## What could go wrong, and where it is tested

`sim/tests/sim/mirrors.rs` has a script for each of: a change too large to ride or to keep, a key that outgrows its block, a
notice for a whole source, a transaction across shards, `ALTER`, `TRUNCATE`, a dropped cache, a split, a death, and a pause
longer than frames are kept. The random seeds run with no mirrors, slices and whole ones, and both they and the history check
catch a planted mirror that skips epochs.

Two hazards were found by reasoning, and neither by a test:

- A dropped source sends no notices, and silence means "unchanged". So the feeder and each lookup check that the source is
  still in a schema at least as new as the epoch.
- The root of the survey, on restarting, knew of no demand, and would have told everyone to drop their mirrors. It now
  inherits the plan from its children.

## Left alone

- When a source outgrows its slices, every node drops that mirror and seeds the new one. Misses are slow meanwhile.
- A feed on a pod of three still takes two rounds of calls, and its p99 is two to four times a hit's.
- The prices that decide what is worth mirroring are constants, and were estimated, not measured.
- A cold cluster of 1,000 nodes under load did not get its mirrors, and a large one now [seeds them before it has any load](cold-start.md).
