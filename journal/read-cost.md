# Following the cost of a read

All on the standard run, three nodes, on virtual machines. These were single runs of 10 to 15
seconds, made to find the next bottleneck; [the benchmarks](../docs/benchmarks.md) are the figures to
quote. Shares are of all server CPU, from `perf`.

## 1. Fills were RocksDB seeks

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

## 2. A celebrity's post stalled everything

Maintenance was 15% of the CPU, and write acknowledgements had a p99 of 200 ms. One post stepped
thousands of resident feeds, at about 200 µs each, while every write waited for that step; those not
reached by its deadline were evicted, which then cost fills.

Stepping faster would only have moved the limit. Most of those feeds are not read before the next post.
So a step now brings only the 24 most read results up to date, and *parks* the rest with their
changes. A read of a parked result has them applied first. It is still the same delta, applied later
and several at a time. Maintenance fell to 6%, and the post shows in a feed in 12 to 14 ms. The price
is that such a read waits for the maintainer, for at most 20 ms before it fills instead.

## 3. Answers were right, but stale

About one read in a thousand lacked a write that had been acknowledged on another node, because it was
answered at the settled epoch, of which that node had yet to hear. The promises allow that, but a team
that deletes its cache does not want it. Every healthy node has already applied an acknowledged write,
so a hit now gives the newest version, labelled with the first epoch at which that version is exact.
The label keeps the session low, so that a forwarded read seldom has to wait for its owner.

## 4. The limit was sleeping, not work

The main number was then 6,100, with a third of the CPU idle: 37,000 reads/s took 3.9 of 6 cores, and
88,000 took all 6. That is a line with an intercept of 2.4 cores, which were spent going to sleep,
waking up and running cold. And a worker that is in a long fill is not looking at its sockets, while
its sibling may be asleep on a lock rather than on them.

| at this rate | variant | p99 of a count | p99 of a feed | p99 of a write |
| --- | --- | --- | --- | --- |
| 55,000/s | as it was (two runs) | 5.7, 11.8 ms | 11.0, 32.9 ms | 38, 105 ms |
| | fills yield every 32 lookups | 10.9 | 34.9 | 112 |
| | workers poll instead of sleeping | 1.5 | 3.4 | 17 |
| | poll, without giving way to other threads | 3.0 | 6.0 | 41 |
| | poll, and fills yield | 1.1 | 3.6 | 17 |
| 70,000/s | fills yield every 48 lookups | 6.9 | 17.1 | 56 |
| | poll | 1.9 | 4.0 | 22 |
| | **poll, fills yield, sockets looked at every 7 tasks** | 1.1 | 2.8 | 16 |

The last row was kept, and [the workers](hit-cost.md) have since been rebuilt around it. Polling starts only above 3,000 cached reads a second for each worker, and
`--no-polling` turns it off. It costs power, and a busy node's CPU graph no longer shows its headroom.

## 5. Fills were cache misses and small allocations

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
about 4% of a fill. That needs unsafe remapping, and was left.

## Wrong guesses

- That yielding inside fills would fix the tail by itself. It did nothing until the workers polled.
- That huge pages were missing. The allocator already used them.
- That polling would gain little, since it does no work faster. It nearly doubled the rate that met
  the limit.
- That one of the scheduler's constants held the tail up. Six were varied in one running cluster, three
  times each, near saturation. Runs of the same setting differed by more than the settings did.

## What is left

Sending replies is about 22% of the CPU, nearly all of it the kernel's loopback path. Fills are about 15%, in
some thirty pieces of half a percent, and RocksDB 5 to 6% more, mostly for pages of comments that no bucket
holds. Applying writes and their log take 9%, and maintenance 6%. [Hits](hit-cost.md) and
[eviction](eviction.md) have pages of their own.
