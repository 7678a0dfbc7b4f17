# Ranges and order without a cache

**The problem.** Rows are stored by the hash of their shard key, and an index by the hash of its first column. So only `=` was served, and a keyset page read its whole table:
344 ms, against PostgreSQL's 0.43. `249d4acf` is the last commit that planned so.

## Where the order comes from

An *ordering* is one stored order of an index, a `UNIQUE` or a primary key. With `=` on the first column it is an index source, on one shard. Without, it is a scattered source, as a ranking is.
Both are already exact at an epoch, split, lapse and are built again, so nothing that is stored has changed, and there is nothing to migrate.

| Option | Why, or why not |
| --- | --- |
| Store tables by key rather than by hash | Every split, mirror and bucket rests on the hash, and a rising key would load one shard. |
| Build a scattered ordering for every key and index at once | One more entry for every row of every table, and for each of its indexes. Most, such as votes and the indexes of foreign keys, are never read by range. |
| Build one when a statement has read 1,000 rows for want of it | **Chosen.** Only what is used is paid for, and an index of an earlier release gets it too. The first statement is as slow as before. |

Only the third was built, so the others have no figures.

A query is planned as if every ordering were there. If that plan uses one that is not, the query is planned again without, and the missing ones are asked for.
The directions are the query's, so `ORDER BY a DESC, id DESC` and `NULLS LAST` need no sort, whatever was declared.

**A backward read is a second ordering.** That is a real cost: an index that is read both ways is stored twice. Reading one copy backwards would need windows, rolls and mirrors to run in both directions.

## Bounds

A filter becomes a tree of edges: `AND` takes the tightest, `OR` the loosest, and `=` or `<=` goes on to the next column. The binder writes a row comparison as `OR`s, so all three spellings of a keyset are one case.
Edges are compared as encoded bytes when the read starts, so outer rows need nothing more. The filter is still applied, so a bound need only be wide enough.

## No statistics

`created > x` may be ten rows or all. A row through an index costs many times a scanned one, so always taking the index would make wide ranges slower than they were.
A walk that passes 1,024 entries samples the table's size, and hands over to a scan once it has read a sixteenth of that. The sixteenth was a guess, which held: on ten million rows an entry took 20 µs, and a scanned row 1 to 2.
So a range that is nearly the whole table now takes up to twice as long as a scan: 31 s against 15 to 20 s.

A scattered lookup asked every shard for the whole limit, and threw most of it away. A walk asks each for its share and two standard deviations more, and takes what is complete.

## Figures

Milliseconds for one prepared statement at a random place, from one `pgbench` client, with PostgreSQL 15's in brackets. One node had four shards, two cores and its default 256 MiB of storage cache,
and PostgreSQL 512 MB of buffers. The build had no profile, the machine was heavily loaded, and each figure is one run of two seconds.

| 20 rows | 10,000 rows | ten million |
| --- | --- | --- |
| `id > $1 ORDER BY id` | 0.22 (0.04) | 1.04 (0.13) |
| `board = 1 AND created > $1 ORDER BY created` | 0.15 (0.05) | 0.63 (0.14) |
| `board = 1 AND (created, id) < …`, backwards | 0.22 (0.05) | 0.73 (0.10) |
| `created BETWEEN`, which looks up each integer, as it did before | 0.14 (0.10) | 1.26 (0.13) |
| the first, joined by key | 0.32 (0.10) | 1.79 (0.26) |
| `min(created)`, one row | 0.06 (0.04) | 0.07 (0.06) |

**The aim of three times PostgreSQL's is missed:** a page takes three to six times as long on the small table, and four to eight on the large. On the small one, about a third of the first query's time was a linear search
within a cached bucket. On the large one, 20 rows at 20 µs are about half of it.

Building an ordering took 0.1 s for 10,000 rows, and 34 to 52 s for ten million. The statement that asked for it took 17 to 34 s there, and one failed with `40001` because its epoch grew too old.

## Not done

- An `ORDER BY` that goes on past the index's columns and the key's still sorts every row, and so does one under `IN (…)` on the first column.
- A `LIMIT` of most of a large table walks the index, although a scan and a sort would be quicker.
- A shard filters before a statement counts its rows. So a selective range under a prefix of the primary key may never ask for the ordering that would serve it better.

## An ordering failed others' migrations

A check from outside found that a transaction with a snapshot got `40001` at its next DDL, once any query had asked for an ordering, even its own.
Such a transaction may not move on to a newer catalog. It now may if that differs only in orderings, which it cannot read at its snapshot anyway.
