# Caching whole buckets of the store

A lookup in the store is usually a hash probe in a cache of our own, and not a seek in RocksDB.
The figures are from single runs of [the standard benchmark](../crates/bench/README.md), of 10 to 15 seconds, on three nodes on a
virtual machine. Shares are of all server CPU.

## Fills were RocksDB seeks

The first end-to-end run spent about 100 µs of CPU for each read, and made three key lookups for each,
although 87% were hits. A feed miss makes about 170 lookups: the follows, a window of each author,
and a name and a count for each row.

More residents would not fix that. Under Zipf 1.15, doubling the resident feeds only takes the miss
rate from about 11% to 8% (calculated). So the miss had to get cheaper. The storage cache is now
mostly a cache of whole *buckets*, all the keys under one prefix, kept current by the writes. A lookup
is a hash probe. It sits beneath the undo log, so it knows nothing of epochs. On an overloaded
machine the same load went from 4.7 cores to between 3.6 and 4.1. RocksDB reads are still a tenth of
the CPU in short runs, as the cache warms.

With that, a count is cheaper to fill than to ask its owner for, so a node that has every shard no
longer forwards those. A key that is read once no longer displaces another, since letting it in and
out cost as much as its fill.

## Then they were cache misses and small allocations

At 105,000 requests a second, fills were 24% of the CPU, not counting RocksDB. Timing each one gave about
12 µs for a count, 60 for a page of comments and 310 for a feed. These are single profiles on a busy machine.

| step | fills' share |
| --- | --- |
| as it was | 24.2% |
| a bucket table that prefetches, and short bytes held inline | 17.7% |
| one sheet of windows for all local shards (at 100,000/s) | 14.5% |

- **A probe of the bucket cache took over a microsecond**, a quarter of all that: a lock, a table, a slab, a
  reference count and the bytes, each a miss of the processor's cache and each waiting for the last. No
  library that we found lets a caller prefetch, so `store/src/buckets/table.rs` is our own. A key's set follows from
  its hash, and a batch asks for all its sets, then all its values, and only then reads. 5.4% became 1.1%.
- **Keys, places and counts were reference-counted buffers**, about 25 allocations for each lookup (counted
  from the code). `Blob` holds up to 23 bytes inline, and a join's rows share one buffer.
- **A feed asks 12 shards four times, for four keys each**, so setting up each question cost more than
  answering it. Local replicas now fill in their parts of one sheet. The profile improved, but the timer did
  not: a feed still took about 310 µs in a cluster that had just restarted, whose buckets were cold.

A second, flat path for clusters where every shard is local was reasoned away: it might halve what is left, and
would do nothing for a large cluster. Mapping the program's text on huge pages, on one node of three, gained
about 4% of a fill. That needs unsafe remapping, and was left. (A [flat fill](flat-fills.md) that serves clusters of any size came later.)
