# What caches that nobody reads should cost

Nothing here is built. It says why the obvious step was not taken, and what to build.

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

The third would meet the aim, at about 560 µs. By itself it would make a cliff of its own, since the seventeenth cache of a table could have keys of a million rows. So it needs a second half:

1. `plan/src/access.rs` takes the shared index where the table has many already, unless the cache's own source exists.
2. A node counts the rows that such a cache's fills read and do not show. Once they would have paid for a backfill, it adds the cache's own source.
3. Only when that is published is the cache planned again. Until then it must go on with the old plan, or its reads would scan the table.

The last step needs the catalog to hold a source that no plan reads yet, as it holds the spare of an index.

## To measure first

The split between filters and entries: 500 caches whose constants match no row give the first alone. [One label for all indexes that are in step](many-tables.md#what-still-grows) would remove part of it.
