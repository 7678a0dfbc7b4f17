# Hits come first under overload

Fills get slices of the threads' time, and are refused only when a queue of them stands.
[Admission](miss-path.md) now owns all of this.

Unless they say otherwise, the figures are from unoptimised builds on a machine with a load average near 90 on 32 cores, mostly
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

## Thousands of connections

All of the above was tuned with a few hundred connections. Through 10,000, at five times their peak, three one-core nodes answered 56,000 requests a second where they had answered 83,000,
refused 34,000, and held some reads for over 2 s. `ff84a342` is the last commit that did so.

*Wrong guess:* that writes were to blame, since they are not shed. They stayed 1.5% of the requests. There were two causes:

- A fill waited for the whole line, which now took 80 ms. So nearly every connection ended up waiting with a miss.
- Those were refused after 20 ms, and came back. A refusal asks every other node whether it has the key, and costs more than most fills do.

| option | outcome |
| --- | --- |
| Only a longer patience (reasoned) | Hits would still go first without limit. 3,300 connections that wait for 2,400 fills a second wait for 1.4 s. |
| Earliest deadline first (reasoned) | A flood of costly misses would then get all the time, and hits none. |
| No early refusals at all (reasoned) | Simpler. But an early one frees a small pool's connection for its hits. |
| **Chosen** | A fill waits for at most about 1 ms of the line, and those that are overdue get slices of 1 ms, so each side is sure of about half. An early refusal has to be earned by 1 ms of work. All else is refused after half a second. |

`bench overload --by requests`, at scale 0.001 with `--peak 70000`, in one run each of optimised builds with no profile:

| | before | after |
| --- | --- | --- |
| requests answered a second | 52,000 | 89,000 |
| refused a second | 13,000 | 300 |
| the longest wait for either, s | 3.7 | 0.57 |

With `--by writes` the longest wait was 0.79 s, also through 19,000 connections. Larger writes would wait for longer in the logs, where none can be refused. So a node's requests to a shard now shrink while their answers are
slow (`shard/src/client/ration.rs`), and the excess is refused at that node. One limit for the whole node was rejected (reasoned): writes to a shard that has no leader would use it up.

Logins went last in the same queue as fills, so in a storm a fill could be behind thousands of them. They now pass a door one at a time first, and so do a new client's `Parse`s and its departure.
While 10,000 clients connected within 1.4 s, the others' p99 went from 1.5 to 1.3 ms. With the earlier build it went from 1.3 to 34 ms.

Other queues have [bounds of their own](queue-bounds.md).
