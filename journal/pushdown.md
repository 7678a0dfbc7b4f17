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

## What surprised us

A lookup by primary key could be marked as a window. It has no order, so the window held every row, and was read again
after each dozen new ones.

[The shapes that stay expensive](../docs/sql.md#shapes-that-stay-expensive) are listed for users.
