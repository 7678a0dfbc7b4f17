# Parking the results that a write reaches

A write brings only the most read results up to date. The rest take its changes when they are next read.
The figures are from single runs of [the standard benchmark](../crates/bench/README.md), of 10 to 15 seconds, on three nodes on a
virtual machine. Shares are of all server CPU.

## A celebrity's post stalled everything

Maintenance was 15% of the CPU, and write acknowledgements had a p99 of 200 ms. One post stepped
thousands of resident feeds, at about 200 µs each, while every write waited for that step; those not
reached by its deadline were evicted, which then cost fills.

## The choice

Stepping faster would only have moved the limit. Most of those feeds are not read before the next post.
So a step now brings only the 24 most read results up to date, and *parks* the rest with their
changes. A read of a parked result has them applied first. It is still the same delta, applied later
and several at a time. Maintenance fell to 6%, and the post shows in a feed in 12 to 14 ms. The price
is that such a read waits for the maintainer, for at most 20 ms before it fills instead.

That is how parking began. The 24 are now for each thread, a costly result is parked however much it is read, and its reader
may wait longer: see [upkeep](upkeep.md).
