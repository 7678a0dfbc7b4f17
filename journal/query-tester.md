# The random query tester

**Problem.** The planner and the operators had been tried on about 65 hand-written queries. Other
people's queries will not look like those.

**Design** (`crates/node/tests/fuzz`). A seed becomes a *script* before anything runs: three tables, a
view, and four waves of ten caches. The script runs on PostgreSQL in real time, then on whole nodes in
memory in simulated time, and the replies are compared byte for byte, with column names, types and
modifiers. The two phases keep a real socket off a paused clock, and make shrinking a matter of deleting
steps. A seed picks 1 or 3 nodes, 20 kB to 64 MiB of cache, and tables of about 10 to 110 rows.

Each query is read uncached, cached (the first wave on empty tables), then read with up to three sets of
arguments, in text or binary, around six rounds of writes, `TRUNCATE`, `ALTER TABLE`, `CREATE INDEX` and
`EVICT CACHE`, and uncached again after `DROP CACHE`. `EXPLAIN` must name a cache, and `SHOW CACHES` must
count fewer misses than half the cached reads.

The binder's generator was not reused: its relations are all two integers, with no keys or parameters,
and here those are what decides a plan.

**Not generated**, since SQL gives them more than one right answer:

- expressions that can fail, and values at the ends of their types (`extremes.rs` has a few by hand);
- a `LIMIT` or `DISTINCT ON` between tied rows that look different;
- a choice between `1.5` and `1.50`, `'1 mon'` and `'30 days'`, or `0` and `-0`, as in `GROUP BY` or `min`: such values
  are grouped as they are, but only what they have in common is shown (`corners.rs` checks the spelling itself);
- float sums that depend on their order.

Also left out: `json`, array, `bytea`, `char(n)` and `time` columns; binary parameters;
reads that race with writes, and faults, which are the simulator's job; and adding or dropping columns
in a script that has full joins, whose caches depend on every column. A query with a full join that
PostgreSQL cannot run is skipped, and not counted.

**Cost.** Each run reports a key's memory as a multiple of its answer, and the work for each changed row in the meter's
steps, with the worst queries. Over 4,000 queries the memory was 1.4 answers at the median, 4 at p90 and 21 at p99, and the
work 130, 1,300 and 6,100 steps. The worst by both were `DISTINCT ON` or `LIMIT` over joins with many rows on both sides. With
tables of at most 110 rows, no bar would tell a cliff from a constant.

So seeds from 2,000,000,000 have tables of up to 430 rows, and mostly [ORMs' spellings](pushdown.md#a-second-pass-from-what-orms-write)
(`orms.rs`). The report is by kind of plan, and adds the cost of a miss. A plan of none of the expensive kinds must keep both its miss
and its memory within 8 answers. Over 3,000 queries, at p99:

| kind of plan | queries | a miss, in answers | memory, in answers | steps for a changed row |
| --- | --- | --- | --- | --- |
| reads a whole table | 668 | 20 | 107 | 5,700 |
| a limit with no window | 897 | 6.8 | 20 | 1,500 |
| groups in memory | 325 | 4.6 | 6.7 | 1,900 |
| a join or a filter | 636 | 8.0 | 14 | 1,300 |
| any other | 252 | 4.0 | 2.5 | 890 |

The kinds are coarse, since they are read off `EXPLAIN`: a `LIMIT` on a lookup of one row counts as having no window.

After the rules for [joins and aggregates](pushdown.md), seeds 20000 to 20299 (11,996 queries, 248,883 reads) had no difference.

**What we learned.** Free generation gave a ranking by a total, the planner's most intricate plan, to 1
query in 1,600. With `pages.rs`, which writes the shapes that applications do, it is about 1 in 40, and
the test now counts such plans. The bugs are in [bugs-found.md](bugs-found.md).

Reading the plans of 18 common application queries showed three that read a whole table, or a whole
key, for no reason: `a = $1 OR b = $1`, `a = (SELECT ...)`, and a `LIMIT` over `UNION ALL`. Each now has
a rule. Still slow: `a = $1 OR a IN (SELECT ...)`, and a ranking by a total that is sharded differently.

The first run of 100,000 had one difference (seed 11687), which was the tester's. It described the
*portal*, where PostgreSQL shows the type modifier of a `CASE` that it has folded for the bound values.
It now takes modifiers from the statement, as drivers do, and names, types and formats from both.

After the changes to time zones and `jsonb`, seeds 7310000 to 7310249 (9,997 queries, 206,154 reads) had
no difference. `corners.rs` covers those two by hand, since the generator does not.
