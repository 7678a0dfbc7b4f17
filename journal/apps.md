# Three applications that the planner had not seen

**Problem.** Everything had been tuned on Quillhouse. [Three other applications](../crates/bench/apps/README.md) were written without
reading the planner, and on their first run Tributary was level with PostgreSQL on one and three to five times slower on
the others. This entry is about the benchmark and about what it found outside the planner.
Figures here are single runs on three nodes of one core, on a busy machine. [The quiet ones](../crates/bench/apps/README.md) are elsewhere.

## An application is a file

Quillhouse has a model in Rust that knows every right answer. Three more would have taken three more models. Instead one
engine runs a file of tables, statements and pages, and there are two oracles: PostgreSQL, given the same pages one at a
time, and Tributary without its caches. Neither checks an answer *during* the load; the history check does that.

The unit is the page, because an ORM's later statements take their arguments from earlier answers. A benchmark of
independent statements would have drawn its lists of ids at random, and missed that real ones repeat and slide.

*Wrong guess:* that ten seconds would warm the caches. These applications have several hundred thousand keys, and a hit
rate was still rising after 45 s. The first generator also slept between requests, and the servers paid for waking it.

## Lists of keys

A third of `docket`'s reads are `= ANY($1)`. Each element was a key of its own, with its own owner, fill and admission, so
a list of twenty could make twenty calls to save twenty lookups.

| option | |
| --- | --- |
| a key for each element, as before | 14% of all CPU, and more in the owners |
| the list as one key (*reasoned*) | one hit if it repeats. But a page's list changes with each new row, after about 16 reads |
| **read the elements that are here, and evaluate the rest together** | 10 to 11% of all CPU, at 1.5 to 3 times the rate, and no calls |

An element is kept once its share of those evaluations has cost as much as keeping it, and a list that is read eight times is
kept whole. Elements that are costly still go to their owners. The rates also owe to other changes, so no gain is claimed from them.
What remains is about a microsecond for each element, mostly the CPU's cache misses. Prisma's `OFFSET $2`, always zero, no longer stops a list from being split.

## Huge results that nothing could displace

Before the planner was fixed, 886 results of 1.2 MB held two thirds of `docket`'s memory for a whole run, while keys of 600
bytes that were worth twenty times as much for each byte were turned away. Under overload only a popular key could displace
another, and a node with such a cache is always overloaded. Now a key also gets in if it would win with no reads counted at all.

## Transactions broke the beat

An ORM's tables are placed by `id`, so an order with its lines, or any row with a `UNIQUE`, spans shards. Prepares and
outcomes skipped [the beat](write-beat.md), and at 900 writes a second half of `bazaar`'s CPU went to writing.

| `bazaar`, saturated | syncs a second, on one node | pages a second |
| --- | --- | --- |
| before | 1,100 | 11,079 |
| prepares and outcomes wait whenever other writes do | 990 | 11,002 |
| and an overloaded node always beats | 410 | 13,994, with other changes to fills and to the beat |

The first step alone did nothing: too few writes were on one shard for the beat to start. Counting prepares as company
would start it, but a lone client's transaction has several and would then wait for itself. A prepare that has met a lock, or
whose shard has others waiting, still goes at once, since a hot row's locks pass only as fast as each is prepared.

## A costly cache delayed everyone

[No write waits](upkeep.md) for a costly result. But its fills and steps ran on the workers, a millisecond at a time or
until [the thread was relieved](budgets.md), and a page or a write waited for that at each of its steps.

| `docket` at 600 pages a second, p99 in ms | cached reads, alone | beside `hog` | writes, alone | beside `hog` |
| --- | --- | --- | --- | --- |
| before | 0.65 | 11.9 | 5.3 | 48.9 |
| aside if its lookups say that it is costly | 2.4, 3.9 | 7.9, 28.0 | 14.6, 12.5 | 33.6, 96.3 |
| **aside if the clock says so** | 0.81 | 4.4 | 7.1 | 13.7 |

Work that takes over 3 ms now moves *aside*, to a thread that a waking worker interrupts (`host/src/workers/aside.rs`). The
middle row failed because a fill's price is reckoned from its lookups and corrected slowly, and a join of a million pairs makes two.

Shorter turns were reasoned away, since a sort or an aggregate does not yield at all. So was `SCHED_IDLE`, which interrupts
best: a saturated node would then never finish the very fill that it needs most. A cache's first fill still runs on a worker.
On a quiet machine other reads' p99 still rose ninefold, for [two reasons that were found later](giving-way.md).

## A query that PostgreSQL had an index for

Without caches, `bazaar` was overloaded at 600 pages a second, even after taking all advice. Its two queries of a cart, by `user_id`, took 26 to 150 ms
on a busy machine. PostgreSQL reads them from `UNIQUE (user_id, variant_id)`. Here a `UNIQUE` is placed by the hash of all its columns, so they scanned the table.
An index beside every such constraint would have taxed every write. Instead a query that scans is now advised a cache even if its arguments seldom
repeat, since a miss is then a lookup. After taking that advice, the same traffic kept 0.7 cores busy, where without caches it overloads six.

## Left alone

- **Refusals at saturation.** With 64 connections for each core, 2 to 20% of reads get `40001` at first. A bounded pool would
  be better off waiting, but a node cannot tell it from [a flood](overload.md).
- **`huddle`'s writes.** Each took about 450 µs over three replicas, their indexes and the results that it changed. Twice
  PostgreSQL's rate needs under 100, and no one part is over a third of it.
- **Throughput.** Later profiles of all three were flat as well. In `huddle`, applying the log is a fifth of the CPU, steps about a seventh, and
  keeping mirrors, building JSON, and packing circuits 3% each. The threads that apply and write the log now [recycle their memory](recycling.md),
  as workers do. Allocating was 3.6% of all CPU there, and the gain is too small for us to have measured.
- Replies whose outputs are computed, such as JSON, were for a while kept from the third read. Pages now store those outputs, so that rule is gone.
- [More memory still costs `docket` throughput](free-memory.md).
