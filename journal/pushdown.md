# Reading no more than the answer needs

## The problem

The planner had rules for Quillhouse's shapes, and their neighbours read whole tables or held megabytes for one row. To find
the family, we wrote 32 queries as a forum, a shop and their ORMs would (`plan/tests/applications.sql`), and read the plans. 24
read or held far more than their answers need. The evidence here is those recorded plans, not timings.

## The rules

Each is exact, and none needs statistics.

| query | before | now |
| --- | --- | --- |
| `sum` or `count` over a join | every joined row | a total for each join key, added up in memory |
| `GROUP BY` a primary key, with any aggregates, `ORDER BY ... LIMIT` | every group | a window of rows, each with its own aggregate |
| `count(DISTINCT c.id), count(DISTINCT v.id)` over two left joins | their product | two totals, in shared cells |
| `c.created > r.seen` between a join's sides | all of the key's rows | a range for each left row |
| `EXISTS` or `LIMIT 1` over a join | a window on the table with one row, and all of the other | a window on the first that can have many |
| `sum` of money, `bool_or`, a count over a list | the rows | totals |
| `ORDER BY ups - downs LIMIT` | the whole table | a ranking |
| `max` or `DISTINCT ON` for each element of a list | all their rows | the first of each |
| `NOT IN (SELECT ...)` | a scan of the subquery for each row | the same lookup as `NOT EXISTS` |
| a `UNION` or `OR` with `OFFSET` | all of both sides | `OFFSET + LIMIT` of each |

**A comparison is not always a range.** Moving it into the right side makes one lookup for each left row in place of one for
them all. That is done if there is one left row, if an equality already separates them, or if the range is closed. An open
range between two large sides stays a filter, since the lookups would overlap.

**Arithmetic in a source.** A write may not fail on account of a cache, and `ups - downs` can overflow. Computing it in a
wider type was the obvious way, but the cache would then answer where the query fails. The source holds an attempt, null on
failure, and sorts the rows that failed first, where the ranking meets them and raises the error itself.

**Totals by range** would answer `count(*) ... WHERE created > $1` from a few entries, but a total for each distinct time is
as large as the rows and has to be held in memory. Only lists and `<>` get finer totals.

## A second pass, from what ORMs write

Three [new applications](../crates/bench/apps/README.md) were written by someone who had not read the planner, and the [query tester](query-tester.md)
learned ORMs' spellings. Most of the rules below were found by reading plans. The last column is from those applications, on
a busy machine, and is the memory of one key.

| query | before | now | |
| --- | --- | --- | --- |
| a key on a flag or an enum, and another on an id | started from whichever was written first | from the id | 1.2 MB to 1.9 KB; 2.3 MB to 3.4 KB |
| `ORDER BY` a table that is reached by its primary key, or that `EXISTS` thins out | every joined row, with all its columns | two orders compete (below), and wide columns are looked up last | 200 KB to 5 KB |
| `ORDER BY users.id` over a group's members | the same | a window on the memberships | |
| `ORDER BY` one table's key, then another's columns | no window | a window on the first | |
| `EXISTS`, `IN (SELECT)`, `DISTINCT` over a join | three plans, and `IN` read the whole outer table if that had any argument | one form, which starts from the side that has a key | |
| `a = $1 OR b IN (SELECT ...)`, `$1 IS NULL OR a = $1`, an `OR` across tables | the whole table | a branch for each | |
| `LIMIT $1` on a lookup of one row, `EXISTS (... LIMIT 1)`, `count(*)` after `OFFSET $1` | a ranking for each row | a lookup, a cell, a total | |
| `max` or `DISTINCT ON` in a joined subquery | all of the key's rows | its first row, as when it is correlated | |
| a total of one table, grouped by what it looks up | every row | a total for each join key | |
| `LIKE 'abc%'`; `(score, id) < ($1, $2)`; `data ->> 'k' = $1` | the whole table; every tie; the whole table | a range; a range on both; a key | |
| `UNION ... LIMIT` | all of both sides | `LIMIT` of each, if neither repeats a row | |

The larger figures were at full scale and the smaller at 0.3, so only their order of magnitude compares.

**Choosing a join order without statistics.** The newest posts with a tag are cheap to find from the tag if it is rare, and from
the newest posts if it is common. The options:

- *Statistics.* A cache is often made on empty tables, and its sources are fixed then. And one plan for all keys is wrong for skewed ones.
- *Store the join*, with the post's time on each tagging. That is best for reads, and is done where both tables share a shard key
  and the order reads both. But one write to a post then moves all its taggings.
- **Keep both orders, and let each fill choose.** Each may read four times as much in each round, so a fill costs a small multiple of
  the better one. It costs every write one more narrow copy, so it is done only where one order would have no window at all.

Elsewhere the planner guesses from the schema: an indexed column before an integer, and a flag last.

**Two mistakes.** Several rules copy a table into two subqueries with the same variables, which was harmless until a new rule
took one of them out: `min` and `max` of one key then showed the same row. The hand-written edge cases caught that, and
`rename.rs` now gives such a copy new variables. And a window on the start of an order is exact only on the table that those keys
identify. Our first version could put it on another table with that one attached. We saw it by rereading, after 5,600
random queries had passed, and the tester now writes such orders.

## What surprised us

A lookup by primary key could be marked as a window. It has no order, so the window held every row, and was read again
after each dozen new ones.

[The shapes that stay expensive](../docs/caches.md#shapes-that-stay-expensive) are listed for users.
