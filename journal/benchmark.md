# The benchmark's generator

**Data without memory.** Scale 0.1 has 266M rows, and the generator must know every right answer.
Every row is therefore a function of the seed and its key. Relations that are needed both ways
(thread and board, thread and author) go through an invertible shuffle, and skewed counts are
differences of a closed-form sum, so totals are exact. Only writes are stored. A unit test found
that the largest board fell just under a tenth of the threads at scale 1; its exponent went from 1.1
to 1.15.

**Timing.** Tokio's timer rounds up to 1 ms, a fifth of the limit. Spinning would be exact, but would
hide how busy the generator is. Each thread instead sleeps on a `timerfd`, for at least 40 µs
(reasoned). The generator costs about 27 µs a request, half of it in the kernel and most of the rest
in the driver's parsing of rows; choosing keys and judging answers are a few percent. The first
guess was 15 µs, so its default share of cores went from twice the servers' to three times.

**That was a mistake.** Over loopback, the sender of a reply also wakes the client's core, and on a virtual
machine that is an exit to the host. The more cores the generator had, the more they slept, and the slower
the *server* looked. One cluster at 90,000 requests a second, two runs of 5 s each, in turn:

| the generator's cores | server cores at work | worst p99, ms |
| --- | --- | --- |
| 18, sleeping (the default then) | 5.83, 5.67 | 148, 19 |
| 8, sleeping | 4.94, 5.38 | 9.1, 9.3 |
| 5, sleeping | 4.41, 5.25 | 2.3, 6.3 |
| 12, polling | 4.72, 4.63 | 5.9, 4.7 |
| **8, polling** | 4.48, 4.09 | 3.7, 2.0 |
| 6, polling | 4.51, 4.24 | 3.6, 2.4 |

So it now polls, for every target, and counts its empty turns to say how busy it is. That is a change of
method and not a gain, so [the benchmarks](../docs/benchmarks.md) give the main number both ways.

**Where writes land.** Deleting threads by the Zipf keys of votes would remove every hot thread
within seconds, and votes would then stop moving the rankings: an easier job by accident. Threads
are deleted from hot feeds instead, and an author keeps three (reasoned).

**Wrong and stale.** Under load, only what no selection of the sent writes can explain is wrong. A
second count, of answers that lack a write acknowledged to *another* connection, was meant for the
look-aside rival, but Tributary has some too (53 in 129,000 reads on an overloaded machine): other
nodes hear that an epoch has settled a moment after the writer's node does. It is reported for both. (A hit
now [gives the newest version](newest-version.md), which closed that gap.)

**The model's own oracle.** A test runs the whole benchmark on PostgreSQL and compares every key.
Another adds one vote behind the model's back, and expects a void run.

**Tuning PostgreSQL.** CPU per feed at scale 0.01, one run each on a busy machine: the plain join
690 µs, a lateral join 483, `author_id = ANY (ARRAY(...))` with names joined after the limit 460 to
490. A covering index on names brought the last to 403 to 466, and a comment page from 46 to 33.

**What it found.** `bench hits` served 1,000 resident feeds at 9,000 a second, where one feed went
at 100,000. About 15% of the keys were refilled on every read, but only after small keys of another
cache had been read. A result's hash was XXH3 of its arguments seeded with the cache's id; for
inputs of up to three bytes XXH3 just adds the seed, so keys of different caches collided, and the
loser could never become resident. The seed is now hashed first, and `bench hits` fails unless its
reads really are hits.

**Tuning the look-aside rival.** It first let feeds expire after a second, so every feed that is read less often
than that went to PostgreSQL, and those misses set its p99. A feed *can* be invalidated: a new or deleted thread now
deletes its author's followers' lists. A title and its count became one key, and every deletion is repeated after
100 ms, since a fill that raced a write stayed stale for good, and held up the prober for 30 s. In three pairs of runs
at scale 0.003 on a busy machine, server CPU per read went from 135, 127 and 114 µs to 128, 113 and 117: little or
no gain, and latency could not be judged there. A celebrity's post reached a feed in 15 to 115 ms at the median,
not 1 s. Most of Redis's time is the system calls of four commands per list, not its keys. Caching whole pages would
avoid that, but is not this rival: it gives up invalidation on write.

**A herd's test took every fill for the same size.** It failed now and then with 3.002 upqueries for each source key on three nodes. We guessed at a hedged lookup, but those runs had none.
In a trace, 1,700 fills of that key made 516 lookups and four made 517, since the number depends on which parts a mirror lends. The test then rounded the ratio to a tenth ([it now counts fills too](bugs/herd-test-rounded-its-fills.md)). That still
catches a further fill, but lets some 25 stray lookups pass. The benchmark's own bar is as it was. One more fill seemed to make 594, which would fail the test; its lines may have been mixed with
another fill's.

## A second look, by someone who had not written the rivals

**The look-aside rival was handicapped twice.** Each of its 288 clients had its own connection to each Redis, so
Redis made two system calls for every command. An outside run shared one for each thread, and the rival went from
2,595 to 7,522 reads/s/core. And Redis shared its cores with PostgreSQL, so all of its clients waited whenever a
backend had the core. On four cores of a busy machine at 20,000 requests a second, changing the arrangement every
second, the median second's p99 was:

| shared cores | PostgreSQL at a lower priority | that, and each Redis pinned | **cores of their own** |
| --- | --- | --- | --- |
| 22 ms | 19 ms | 15 ms | 12 ms |

On six shared cores, one, two and three Redis servers saturated at 7,616, 8,950 and 9,632 reads/s/core, so three
stay. PostgreSQL alone saturated at 4,818 with 48 connections and 4,579 with 288. That is one run each, and fewer
connections queue sooner, so its default stays too.

**The search trusted single steps.** It was a bisection, so one unlucky step capped it for good. And each failed long
run cut the rate by more than the last, to a half after four, and never came back. Now short steps form a
staircase, which can climb back past a failure, and long runs close in from both sides. It also began while the
load's compaction still took a quarter of the CPU, so it now waits for the servers to fall idle, which took 25 s.

**A ranking could lose a row unnoticed** under load, as long as the rest were in order. Evaluating a ranking is too
slow to do there, but few threads can belong in one: those that led when loaded, and those that have had many
votes since. Only those are looked for.

**Clients hung when a server lost power**, 16 of 20 in one run. No request had a time limit, and a dead machine
closes no connection. TCP's keep-alive would not have covered a frozen process, whose kernel still answers, so
ten seconds of silence now end a connection. The final check also insisted on reaching every node.
