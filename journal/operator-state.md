# Where operator state lives

## The problem

A partial dataflow has to decide what a hole is. In Noria every operator has one shared table with
holes in it, and most of that system's hard bugs follow from the sharing: a fill and a write meet in
the same table, an eviction upstream has to cascade downstream, and a fill can be undone by an
eviction before it finishes. Memory is also the scarce thing. At the standard scale a node has about
37 MB for views, and a feed is about 6 KB on the wire.

## The options

All reasoned, from sizes of the data structures. Only the last was built.

| | per resident feed | fills | eviction |
| --- | --- | --- | --- |
| shared tables with holes, pinned by results | up to 23 KB where little is shared: a cell for each thread, count and author | serialised with maintenance | cascades, needs pins |
| keep only the reply, recompute when touched | 6 KB and routes | parallel | trivial |
| **a private instance of the operator tree for each result** | about 5 KB of rows, 1 KB of packed state, 2 KB of routes | parallel | drop it |

Sharing only pays if resident results overlap a lot. With a few thousand feeds on a node, each
showing 50 of 500,000 threads, most do not. Recomputing is not maintenance: one new comment would
read fifty.

## The choice

Each result owns its operators' state. A fill builds it at one epoch without touching anything
shared, so there is no race to get wrong. The maintainer takes it over, rolls it forward through the
notices since, and routes later changes to it by key hash. Between changes the state is serialized,
which makes it small and makes its size exact.

What is shared between results and between caches is what is expensive: the sources on disk, each
pull of changes, equal upqueries within a step, and the cells of [fan-out](fan-out.md).

Two smaller decisions follow from it.

- **Scans hold no rows.** A change carries the row that leaves, so a leaf needs only its key.
- **A ranking is a cutoff, not a special join.** `ORDER BY … LIMIT` picks a place in the order of
  one source and maintains the ordinary query over the entries before it. A feed's merge of fifty
  authors, a filter that drops rows, and a join that repeats them all need no further rule. When the
  window runs short or long it is read again, which costs one fill for every few changes.

## What it costs

- A step through a small result takes time in proportion to its state, since it is unpacked. That
  suits pages. At first it was true of large ones too, which now [stay live](upkeep.md).
- A celebrity's new thread does change every follower's feed, and each that is read is stepped.
- An `IN` list is a union of keys only where the query has no order, limit or aggregate across the
  list. Otherwise the whole list is one key, and overlapping lists share nothing in memory.

## Wrong guesses

- We expected to need a fallback that re-evaluates queries with no delta rule. With a join whose
  right side is any operator tree, keyed by what it reads of the left, every deterministic query has
  one: correlated subqueries, `LATERAL` and `EXISTS` are all that join.
- `x IN (SELECT … WHERE z = $1)` first planned as a scan of the whole outer table, when the subquery
  happened to be a primary-key probe. The recorded plans showed it; the answers were right.
