# JSON of rows, totals, enums and addresses, without new operators

**The problem.** Of twenty unmodified apps and ORMs, most stopped at something that Tributary lacked. Among reads, those
were `json_agg`, `row_to_json`, `count(*) OVER ()`, enums and `inet`. Each had to give PostgreSQL's bytes, cached and
uncached, on own tables and in front of a PostgreSQL.

**The decision.** None of them reaches the planner, the dataflow or the shards. Each is written, in the binder or in
`value`, in terms of something that those already maintain and that the [query tester](query-tester.md) already covers.
The options below were weighed by reading the code. Only the chosen ones were built, and nothing here was timed.

## JSON aggregates are `array_agg`

`json_agg(x)` is `array_agg(to_json(x))`, and then a function that joins the texts. It inherits `ORDER BY`, `FILTER`, and
the order of a sorted subquery, on which ORMs rely. It also inherits the cost: a change to one row joins the whole list
again. A new aggregate would have cost the same, since the answer is one value.

`string_agg` looked closer, but PostgreSQL's separator depends on the element: rows and arrays start a new line, and
nulls do not. `json_object_agg` collects finished members and not two arrays, whose ties could be ordered differently.
A null key fails only when the members are joined, because its row may be one that `FILTER` leaves out.

## A row is not a type

A type for rows would have touched every encoding. So a row is allowed only where it at once becomes JSON.

The trap is an outer join. A missing row is `null`, and a row of nulls is `{"a":null}`. A table's key tells them apart, but
a subquery has no such column. Adding a marker to every subquery would have changed the shape of every existing cache.
Joins are bound before the expressions that use them, so a statement that turns out to need markers is bound a second time.
The marker first went on a join's whole side. The query tester showed that this made a cache depend on every column of the
tables there, so that none could be dropped. It now goes on the subquery alone.

## A total is a subquery

A real window operator would hold every row to count them. `count(*) OVER ()` becomes a subquery over the same rows,
so the page is a few rows of a sorted copy and the total can be a running count. Uncached, the rows are read twice.

## An enum's value carries its own order

| option | why not |
| --- | --- |
| the label, with a rank looked up wherever it is ordered | every sort, range, `min` and index must be rewritten, and each is stale once a label is added |
| only a number | printing needs the catalog, which shards and rendering do not have; following would need a table of labels in each reply |
| **rank, then label, as bytes** | chosen. It costs 8 bytes and the label in each value, and a label cannot be renamed |

Keys, indexes and comparisons see bytes. Only reading a label needs the definition: in the binder, in `Bind` and in `COPY`.
A new label takes the midpoint of its neighbours' ranks, so nothing is rewritten. The first version had a race: a transaction added
a label and stored it, another added one in the same place, and the first was given a new rank at its commit while its rows kept
the old. Such a commit now fails with `40001`. In front of a PostgreSQL the rank is
`enumsortorder`. When PostgreSQL numbers those anew, or a label is renamed, the table is copied again.

`inet` is held the same way: family, network, prefix length, address. That sorts as PostgreSQL does.

## What is not done

`jsonb_agg(DISTINCT jsonb_build_object(...))` is common, and needs the order of `jsonb`. `row_to_json((SELECT r FROM ...))`
needs a row to pass through a subquery. Both are refused. The random query tester writes JSON aggregates, whole rows and totals
from seed 1,000,000,000 on; its first 3,997 queries there agreed with PostgreSQL 15. Enums and `inet` have only fixed queries under fixed writes (`node/tests/fuzz/apps.rs`).
