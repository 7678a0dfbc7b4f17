# Where a read's time went

This is a map. Each bottleneck of reads was found by profiling the standard run after the one before it was gone, and each has
its own page. [The benchmarks](../docs/benchmarks.md) are the figures to quote.

| the bottleneck | the decision |
| --- | --- |
| Fills were RocksDB seeks, and then small allocations | [Cache whole buckets](bucket-cache.md) |
| A celebrity's post stalled every write | [Park the results that are seldom read](parking.md) |
| Answers were right, but stale | [Give the newest version](newest-version.md) |
| A third of the CPU was idle at the latency limit | [Poll](polling.md) |
| Hits did not grow with cores | [A worker for each core](hit-cost.md) |
| Memory went to the wrong results | [Measured prices](eviction.md) |
| Hits waited for the disk | [Never wait on a worker](disk-reads.md) |
| A miss cost more in a larger cluster | [Mirrors](mirrors.md), and [flat fills](flat-fills.md) |
| Fills copied what they did not keep, into cold memory | [Loans](flat-fills.md#then-reading-mirrors-in-place), and [recycling](recycling.md) |
| The profile was flat, and the code cold | [Let a profile guide the compiler](guided-builds.md) |

## The profile after the first four

One profile on three nodes, as shares of all server CPU.
Sending replies is about 22% of the CPU, nearly all of it the kernel's loopback path. Fills are about 15%, in
some thirty pieces of half a percent, and RocksDB 5 to 6% more, mostly for pages of comments that no bucket
holds. Applying writes and their log take 9%, and maintenance 6%.
