# Forty servers, after the cliffs were taken out

## The questions, written before the run

The [rig for one of forty](one-of-forty.md) shares one machine, and is calibrated on one earlier run. Only forty machines can say:

1. Do the shorter hold, the one judge of slowness and the end of guests hold up among real neighbours and a real network? What are a count's p50 and the hit rate now?
2. What do compiled plans gain there, and what is the largest cost that is left?
3. Did the budget for background work slow the loading?
4. Can the lean generator send 100,000 a second from these cores, and does `scripts/hosts table` work at this size?

Machines differ twofold, so `8c35c5ac` runs on the same ones.
