# Busy workers poll instead of sleeping

The figures are from single runs of [the standard benchmark](../crates/bench/README.md), of 10 to 15 seconds, on three nodes on a
virtual machine.

## The limit was sleeping, not work

The benchmark then gave 6,100 reads a second for each core within its latency limit, with a third of the CPU idle:
37,000 reads/s took 3.9 of 6 cores, and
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

## Wrong guesses

- That yielding inside fills would fix the tail by itself. It did nothing until the workers polled.
- That huge pages were missing. The allocator already used them.
- That polling would gain little, since it does no work faster. It nearly doubled the rate that met
  the limit.
- That one of the scheduler's constants held the tail up. Six were varied in one running cluster, three
  times each, near saturation. Runs of the same setting differed by more than the settings did.
