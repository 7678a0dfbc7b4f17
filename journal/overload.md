# Overload, and the scenarios that showed it

All figures here are from unoptimised builds on a machine with a load average near 90 on 32 cores, mostly
one run each. They show directions, and are not results.

## Hits behind fills

A fill from local replicas runs on the thread that read its request, which is what makes it cheap. Under a
flood of cold keys a hit therefore waited behind a fill for every connection. The first defence shed all
fills once timers had run 100 ms late three times in a row. `bench overload` showed that it never fired: a
few hundred connections make hits slow without making timers that late. Hits went from a p99 of 15 ms to
246 ms, the same as misses, and nothing was refused.

- **A lower threshold on lateness** (reasoned). A busy neighbour makes timers late too, and shedding
  everything and then nothing leaves hits slow half of the time.
- **Threads of their own for fills** (reasoned). Two thread hops for each miss at any load, and on two cores
  there is no good way to divide them.
- **Chosen: slices.** Fills are timed. When they have had 2 ms for each thread, the next one first lets
  everything else run. This protects hits without refusing anything, and at ordinary load costs two readings
  of the clock. Refusal is a separate decision: a hundred slices in a row that each leave a queue. A pause
  of any length is one slice.

With slices the same run refused 3,000 reads a second and served as many as before. Hits had a p99 of 84 ms,
and writes about 150 ms where it had been 450. That is still over the bar, on cores shared three ways, where a
busy thread is descheduled for longer than any slice. In simulated time, 500 flooding clients delay another
task by at most three slices.

Refusing every fill alike was a mistake. An evicted hot key stayed out, and its readers retried. A key that
has been asked for eight times now waits instead, which also means that a client that keeps trying gets through.
Counts are never refused, since that costs as much as answering.

## Hits behind a line

With [our own workers](hit-cost.md), a release build's hits had a p99 of 20 to 35 ms under the flood. Counting what each
waited for showed three things. (Single runs, on a shared machine.)

- A thread's line took 1 to 5 ms. Slices were for the whole node, so the thread with the shorter line kept starting new
  ones, and the other ran the fills.
- A tenth of the watched reads were hits at another node. A link yields before it writes, and so went behind the whole
  line, at both ends: 5 to 20 ms for a hop. So did the maintainer, which writes wait for.
- The flood's keys collided in the sketch, seemed to have been read a few times, and pushed out resident ones.

Now a node's own task that yields is resumed at the end of the round, which changes nothing while the line fits in one.
Under overload every fill goes behind the line, one at a time for each thread, and only a key that has been read eight
times displaces another.

| | hits' p99, ms | flood served, /s | writes' p99, ms |
| --- | --- | --- | --- |
| before | 19.8 | 37,000 | 65 to 89 |
| every fill behind the line, and keys kept from four reads | 7.2 | 44,000 | 39 to 53 |
| one at a time, and from eight reads | 4.5 | 51,000 | 34 to 50 |
| the final build, while the machine was slower | 8.3 | 38,000 | 36 to 134 |

So **the bar of 5 ms is within reach, and not safely met**. The last run had seconds of 20 ms and more. In earlier ones
that meant that over 1% of the watched keys had been evicted everywhere. Time is counted in misses, so a flood ages every
resident key several times as fast. Stopping that clock under overload is the next thing to try.

Putting fills last after only eight crowded slices was a mistake. At 135,000 ordinary requests a second it refused 1,626
reads where the build before refused none, probably because the backlog of any stall then fell on fills alone. It now
begins only when refusals do.

Sorting connections by whether they last missed was rejected (reasoned). It would help clients that only ever hit, as the
scenario's do, and no real one.

## Writes

A connection has one write in flight and batches grow with the queue, so too many writers mostly slow each
other. The limit of 16,384 for each shard was above the limit on connections, and could not be reached. A queue
that has stood for 1.5 s now refuses newcomers, who would otherwise have waited five seconds to be told.

Going through every queue found three things without a bound for the whole node: open transactions, large
commits, and large results that a client does not take. Each has one now, from which small ones are exempt. The
replica's three unbounded channels carry only the results of work that is bounded.

## A shard without a majority

We expected every step of maintenance to wait for the lost shard. It does not, as long as the replica that is
left has the shard's last published write: in `bench lost-shard` no read was refused, and other writes took as
long as before. If it lacks that write it can never catch up, yet it was waited for and asked again for 1.5 s.
Now what is left of such a shard is asked once.

Two later runs of 80 s missed the bar for freshness, with seconds at 7.8 s and 3 s, and the first had 51 refusals
of independent requests. In the second, the nodes got a fifth of a core each and waited for one all the time, and
writes took 500 ms before the kill. So the machine is the likely cause, but only a quiet one can show that.

## Resident keys in a crash

At the smallest memory, 2 MiB a node, keys read five times a second lost 4 points of hit rate, in a sawtooth
with a period of two seconds. That is how often the prober's celebrity posts: for a moment each feed had two
versions, and results were evicted to pay for them. Dropping the old versions first brought it to 2.3 points. The
worst of twelve samples is also a good key now and then, so eviction samples again while its victim is above the
bar for admission. At scale 0.001 the fall was then under a point in 29 seconds of 30, and 1.8 in the other.

A returning node used to get all its keys in one moment. It now gets them over ten seconds (reasoned).

## Memory

With a budget of 256 MiB, a node grew by 1.27 and 1.40 times that beyond its storage caches, with two and five
threads. About 30 MiB came in the first second, mostly as huge pages. The rest rose 1.15 to 1.2 times as fast as
the accounts, which left out the allocator's rounding. Adding an eighth to pages and packed state was not
enough: three threads then gave 1.39, and turning huge pages off changed little. Most results are counts, and adding
up what one really takes, with the slack of tables that double, came to about 500 bytes and not 400.
That gave 1.41, so **the bar of 1.3 is still missed**. The process levels off at about 1.25, and later takes one step
of 30 MiB whose cause we have not found; a write buffer, which `--storage-cache` does not cover, has that size. None of
these runs read more than three times the budget, since the machine was too slow for ten.

Charging a further seventh, for fragmentation, did not close it either: 1.45 with four threads, after reading 6.5
times the budget. That run had grown by 1.1 times when the budget first filled, and by another 90 MiB over the next
four minutes of writes. So what is left is probably write buffers, undo and the timeline, and not views.

That guess was about right. Small writes now go to a [buffer](write-cost.md) that `--storage-cache` covers, and leave the
memtables empty. On one node of three cores, with 256 MiB for views and 64 MiB for storage, a release build read ten
times the budget and grew by **1.06** times it, where the build before grew by 1.43 (one run each). It also started
32 MiB higher; counted from the older start, it is 1.19.
