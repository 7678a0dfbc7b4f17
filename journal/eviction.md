# Which results get memory

## The problem

The hit rate was 83%, and the best fixed choice of keys for the same bytes gets 92%. A result's score is its
recent reads, times what a miss costs, over its size. Two of those three were wrong.

## Prices

Misses were priced by guess: 5 µs for a count, 15 for a page of comments, 260 for a feed and 10 for asking
another node. Timed, the fills were 12, 60 and 310, and each miss costs about 10 more on its way. So feeds held
three quarters of the results' memory. With measured prices they hold about half, and the standard run went
from 83.4% hits to 87.1%, with feeds' own hit rate nearly unchanged at 86%.

## Keys that were hot

Counts are halved about every 35 s, so a key that leaves the hot set with a count of 255 stays for minutes. The
hot set drifts by ten keys a second, which in a long run would leave half of the resident feeds dead. Short runs
hide this, so we simulated the policy alone: three nodes, the job's keys and drift, 130,000 requests a
second, counted from the 90th second to the 240th.

| policy | hits | best fixed | µs of misses and hops for each request |
| --- | --- | --- | --- |
| halving only | 87.6% | 92.7% | 12.7 |
| halving three times as often | 88.1% | | 12.2 |
| **a count is believed only as far as its last read bears it out** | 88.4% | | 12.0 |
| that, with twice the sketch and the period | 88.2% | | 12.4 |
| and with 40 µs added to the price of every fill | 89.4% | | 13.1 |
| or 80 µs | 89.7% | | 13.9 |
| or 40 µs, if a resident count took 250 bytes and not 650 | 91.2% | 94.2% | 12.8 |

The aim was to come within three points of the best fixed choice. The last rows about do, by keeping counts that
are cheap to fill in place of feeds that are not, which costs CPU. We kept the cheapest, and so **miss that aim**.
Most of the gap is that each node keeps its own copy of a count, since filling one costs less than asking for it.

## Second copies

With room to spare, a node copied any key that it had asked the owner for three times: a fill of 300 µs, to save
hops of 28. It now waits until the hops have cost as much as the fill. That is reasoned from a run with all results
in memory, which made as many lookups as one with a tenth.

## Resident keys in a crash

These are single runs of `bench crash`, with unoptimised builds on a machine with a load average near 90 on 32 cores.

At the smallest memory, 2 MiB a node, keys read five times a second lost 4 points of hit rate, in a sawtooth
with a period of two seconds. That is how often the prober's celebrity posts: for a moment each feed had two
versions, and results were evicted to pay for them. Dropping the old versions first brought it to 2.3 points. The
worst of twelve samples is also a good key now and then, so eviction samples again while its victim is above the
bar for admission. At scale 0.001 the fall was then under a point in 29 seconds of 30, and 1.8 in the other.

A returning node used to get all its keys in one moment. It now gets them over ten seconds (reasoned).

## Keys that only change places

With memory full, three nodes at 35,000 requests a second evicted 600 to 760 results a second, and half of all fills of feeds built state.
A newcomer's count always includes the read that has just brought it, so near the bar it beat residents that were read just as often.
It is now judged without that read, and without one more that pays for the exchange. Evictions fell to 185 a second, and fills with state
from 460 to 160 for feeds. **The hit rate fell by a point**, from 85.4% to 84.3%, in single runs 30 s after a cold start. Some of that
is probably slower warming, since those that came first are harder to displace.

We also priced each cache by its own measured fills, and a hop at 40 µs, which is nearer to what one takes. Memory moved from feeds to
pages of comments, and the time in fills did not fall. That was not kept.
