# What caches that nobody reads should cost

## The problem

One table has 500 caches: 56 pairs of a key and an order, each for nine values of `status`. On three nodes an `INSERT` takes 3,133 µs of CPU, against 239 with ten of them and 185 with one. The aim is three times the cost of ten.

## Options

All are *reasoned* from those figures and from the planner.

| | sources | entries that a row gets | |
| --- | --- | --- | --- |
| as it is | 500 | 55 | each constant is a filter, and a row passes a ninth of them |
| the constant becomes part of the key | 56 | 56 | spares the filters and the labels, and none of the entries |
| past 16 indexes of a table, share one unordered index for each key | 24 | 10 | a miss reads and sorts its whole key |

**Sharing a source among caches that differ in a constant cannot be enough.** A row gets as many entries as before, and each is derived three times, told to every node, and ingested three times.
It can also do harm: two caches of rare states, such as `failed` and `pending`, would index every row where they now index a thousandth.

The third would meet the aim, at about 560 µs. By itself it would make a cliff of its own, since the seventeenth cache of a table could have keys of a million rows. So it has a second half.

A fourth was reasoned away: to let an unread cache's index lapse, and build it again at the next read. That read would scan the whole table, and so would all others until the build ended.

## What was built

1. Once a table's caches read 16 of its indexes, a scan whose key one of them has reads any index of that key that has no filter and the columns that it needs (`plan/src/sharing.rs`). If there is none, one is added with every column that the table's indexes read.
   So a body or a counter that no cache shows stays out of it. A key has two such at most.
2. A node that has read such a cache adds its own sources to the catalog (`gateway/src/session/parting.rs`).
3. Once they are published, it plans the cache again, under a new id. Watches follow it by name.

Nothing new is stored. A source that no plan reads yet is simply in the catalog, and if other DDL drops it as unused, it is added again. Whether a cache shares is told by planning it without sharing, once on each node that reads it.

*First plan:* to count the rows that fills read in vain, until they had paid for a backfill. But one read of a huge key can already take seconds, and an application that reads all its caches is no worse off than before. So the first read decides.

## Measured

Three one-core nodes on an overloaded machine, one run. The CPU includes polling, which flatters the ratio: its 64 clients do not fill the nodes.

| caches | inserts a second | µs of CPU for each | `8c35c5ac`, earlier |
| --- | --- | --- | --- |
| 10 | 6,102 | 224 | 239 |
| 500 | 5,334 | 307 | 3,133 |

That is 1.4 times, against 13 and the aim of three.

## What is left

- A cache that was read once keeps its index for good.
- An own index that lapses every time, for a row that is too much for it, is built again without end. `CREATE CACHE` gives up after three.
- Keys of flags, totals, rankings by them, lookups of a key's first row, rival join orders and sliding periods never share.
- In front of a PostgreSQL nothing shares, since most caches there are made because they are read.
