# Do real machines' clocks allow a schedule?

## The question, written before the run

[The schedule](schedule.md) rests on each node's bounds on the root's clock. A node has none while a time daemon slews it by over 0.005%, or while two readings disagree.
Processes on one machine share a clock, so only several machines can say how often that is, and how wide the bounds are. Eighteen are the fewest that make a deep tree with one to spare.

## The answer

**They do, on these machines.** Eighteen virtual machines of two cores ran `8825258c` under the main job at scale 0.001, with 8,000 requests a second each. Each node's metrics were read 90 times in 45 s, in one run. The quickest round trip was said to be 3 ms.

| | |
| --- | --- |
| samples in which a node had bounds | 1,617 of 1,620. One node lacked the three. |
| the width of the bounds, by each node's median | 2.0 to 2.9 ms, but 4.8 on that node |
| the widest seen | 17 ms on that node, and 3 to 12 on the others |
| readings that disagreed | none |
| the most slew | 0.1 parts in a million, against the 50 allowed |

So the bounds are about a round trip wide, as planned, but now and then several times that. A promise must outlast the wider ones to be of use to every node. No time daemon seems to have run, so this says nothing of machines that have one.
