# Caching trees, windows and ranks

**The problem.** Of thirty queries that a discussion site makes, six could not be cached. Four were a comment tree, a comment's ancestors, the top three replies and a rank by `rank()`.
A rank by `count(*)` could be, but each key held every row above it: 1.4 MB among 50,000 users, and 5 reads a second against PostgreSQL's 730.

## Windows and recursions

| option | for | against |
| --- | --- | --- |
| Pages only: run the program again when a key that it read has changed | No state | Watches need circuits. One reply would cost its whole thread again. |
| A circuit that keeps its inputs, and computes all of its output again | Little code | A write costs the thread, not the reply. |
| A recursion as a fixed point with counts | The textbook's | Rows on a cycle keep each other alive, so a delete needs a second pass that derives again. |
| **An operator for each, as a circuit and as a program** | Pages, watches and shared subplans need no change | About 500 lines in `view` |

Only the last was built; the others are *reasoned*.

- **A window** keeps each partition sorted, and replaces the output of those that a change touches. The uncached executor's code computes the values.
  A filter such as `rank() <= 3` becomes a *cut*, and only the rows up to it are computed. So the change costs three rows.
- **The planner spares it rows** (`plan/src/partitions.rs`). `row_number() <= n` in partitions that the query names becomes a `LIMIT` for each, and so a window of a stored order. A page in the window's own order limits its input.
- **A recursion's step is a correlated subquery,** with the row of the level before as its outer row. So the planner needed no new rule: `c.parent = t.id` is a key like any other.
  That is right only if the step takes each row alone. One that numbers or limits its whole level is refused.
- **Each level is an ordinary join,** whose left delta is what the level before put out. No level feeds itself, so a cycle needs no special case.
  `UNION` keeps, for each row, the levels that find it, and shows it at the first. A row that loses that find is looked at again at the next level that has one.
- **The level is a column,** and the result is in its order. Apps read ancestors without an `ORDER BY`, and lean on that.
- **Past 1,000 levels** the cache fails, and the query runs without it. That also answers an endless recursion that a `LIMIT` ends.

## Ranks

A rank is the count of the rows above a value, and one write can move every rank. So nothing can be kept for each user but the reply.

| option | for | against |
| --- | --- | --- |
| One total for each score | One source | A read sums up to 100,000 of them. |
| A tree of sums in each node's memory, shared by the keys | The quickest read | A new kind of state, with its own epochs, fills and eviction |
| **A ladder of ordinary tallies,** for each score, each 128 scores, and so on | Only planning | Four sources for an `integer`, and seven for a `bigint` |

Only the last was built. It is used where the bound is another row's value of the same column, or where the count has no key. Other counts over a range keep their plan, since a ladder would cost each write more than they save.
`rank()` and `row_number()` of rows that are picked by their primary key become such counts, with a ladder for each integer key of the order.

## How it is checked

- 46 more queries in `view/src/circuit/dataflow/tests/queries.sql` run as circuits, programs and pages against the executor, after each random write. The rows often form cycles, and the integers lie at the rungs' edges.
- `node/tests/fuzz/forums.rs` compares 26 caches with PostgreSQL under random writes. It and the windows' tests also passed against PostgreSQL 18.
  PostgreSQL 13 differed in a `RANGE` of infinite floats, and has no `lead` with a default of another type. In front of a PostgreSQL those are relayed. 14, 16 and 17 were not run.
- `a_changed_row_costs_the_same_in_any_amount_of_state` holds a cut window and both kinds of recursion to the same cost among 100 and 10,000 rows.

## What it gained

29 of the thirty queries are cached on own tables, with [collations](collations.md), and none differed from PostgreSQL. Full-text search is the one left.

Each figure below is from one run, with three nodes, PostgreSQL 15 and a Python client on three cores of **a machine that was three times oversubscribed.** Times are medians in ms.
The build is a release one of `2b7a3200`, with no profile. A read just after a write took at least 0.4 ms for any query.

| own tables | PostgreSQL | miss | hit | read after a write |
| --- | --- | --- | --- | --- |
| a tree's first 200, of 300 comments; of 3,000 | 2.2; 6.9 | 4.9; **48** | 0.12; 0.31 | 0.62; 0.70 |
| 10 ancestors; 100 | 1.2; 5.3 | 1.3; 2.3 | 0.05; 0.06 | 0.54; 0.55 |
| the top three replies, among 300; 3,000 | 0.8; 3.7 | 2.8; **16** | 0.14; 0.12 | 0.70; 0.71 |
| a rank among a million users, by `count(*)`; by `rank()` | 26; 2,047 | 1.0; 1.4 | 0.03; 0.07 | 0.43; 0.44 |

- **A write costs the same at ten times the size, but a miss costs three to seven times what PostgreSQL takes** for a tree or a window. That was not profiled. A busy circuit was charged 0.9 MB for 300 comments.
  Its levels have since stopped keeping a second copy of their rows, which was not measured.
- **Ranks of 3,000 users beside a steady writer** took 0.7 to 1.4 ms at the median of each of eight passes, and 2.7 to 6.1 ms at p99. The ladder took 18 s to build.
  With it, the cluster took 2,100 and 1,600 changes of a score a second, at 630 and 730 µs each, against 2,400 and 2,700 at 610 and 650 µs without.
- **A rank took 340 to 520 bytes as a page, but 4 kB as a circuit,** which a quiet node preferred. It is now always a page. That is shown only in the simulator.
- **In front of an `en-US` PostgreSQL,** with a development build, hits took 0.03 to 0.16 ms for ancestors, top replies and a tag cloud of 50 and of 500. A million users were not tried there.
- **A node was killed** during writes and reads that were compared with PostgreSQL's: 34 pairs on own tables and 554 in front of one, with no error or difference.

## Next

[Later figures](drills.md#pages), from a quiet machine, are in the drills' journal, with the profile of a large tree's miss.

1. A tree's miss needs arrays that stay encoded while they are joined and compared. One read of the thread, in place of a key for each comment, would save a quarter at most.
2. A ladder for floats and `numeric`s, and `dense_rank()` of one row. Those still hold the partition.
3. `rank() <= n` in a named partition could read a window too, as `row_number()` does.
