# Do real machines' clocks allow a schedule?

## The question, written before the run

[The schedule](schedule.md) rests on each node's bounds on the root's clock. A node has none while a time daemon slews it by over 0.005%, or while two readings disagree.
Processes on one machine share a clock, so only several machines can say how often that is, and how wide the bounds are. Eighteen are the fewest that make a deep tree with one to spare.
