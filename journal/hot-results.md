# A hot result that depends on every shard

## The problem

The front page ranks all threads by votes. Every node is asked for it all the time, and nearly every epoch
changes it.

## The options

1. **A view on each node.** Every node takes every change to the ranking. A read waits for nothing.
2. **Copies of the owner's.** Only the owner maintains it. Another node keeps the owner's last reply, and asks
   again, once for all of its readers, when it is done with a later epoch. This is commit `80eb056`, which
   `bb58f2a` drops.

Nine nodes of two cores on one quiet machine, scale 0.002, 60,000 requests a second, without polling. Three runs
of 12 s each, alternating:

| | a view on each node | copies |
| --- | --- | --- |
| cores busy | 10.99, 11.31, 11.15 | 11.21, 11.17, 10.83 |
| the front page's p50, ms | 0.24, 0.27, 0.26 | 0.34, 0.34, 0.33 |
| its p99 | 0.92, 1.12, 1.01 | 1.97, 3.71, 1.76 |
| wrong or stale answers | 0 | 0 |

## The choice

A view on each node. We had expected copies to save CPU, and they saved none that could be measured: the ranking's
changes reach every node in the frames anyway, and applying them once an epoch costs about as much as a call. What
copies add is a wait for the owner after every epoch, which over a real network would be a round trip.

They could win if relays filtered, so that only the owner heard of the ranking's changes. That was not tried.
