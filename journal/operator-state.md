# Where operator state lives

## The problem

A partial dataflow has to decide what a hole is. In Noria every operator has one shared table with
holes in it, and most of that system's hard bugs follow from the sharing: a fill and a write meet in
the same table, an eviction upstream has to cascade downstream, and a fill can be undone by an
eviction before it finishes. Memory is also the scarce thing. At the standard scale a node has about
37 MB for views, and a feed is about 6 KB on the wire.

## The options

At first these were reasoned, from sizes of the data structures, and only the last was built. Sharing was
[measured later](#sharing-built-and-measured).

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
  list. Otherwise the whole list is one key, and overlapping lists share nothing in memory. (Cheap elements
  are [now read together](apps.md#lists-of-keys).)

## Sharing, built and measured

We then built two ways to share more, and kept one.

- **Shared inputs** (`0fe5386`, removed by `18b1dc4`). A node holds the first 64 entries of each source key that several fills have
  asked for, in up to an eighth of its memory for results. The maintainer applies each change to that once. Fills and steps read it
  before the shards, and joins keep no right rows of their own. It needs no pins, since whatever is missing is looked up.
  Left rows, totals in memory and rankings stay private, so this is less than Noria shares.
- **More cells.** Two more operators became [cells](fan-out.md), which all results and caches on a node share. One is the first row
  of a key, which is what `max`, `EXISTS` and `LIMIT 1` ask for. The other is an inner join along a foreign key. That can drop a row,
  so the planner *presumes* that it does not, and a key for which it does gets a second plan that joins for itself. A page of comments
  with their authors' names had held each comment twice, once in its join.

One binary ran all the designs at the same time on the same three cores, so that they met the same noise. Each was three nodes, with
too little memory for its results. All answers checked were right. Each figure is from one run.

| | private | shared inputs | **more cells** | both |
| --- | --- | --- | --- | --- |
| Quillhouse at scale 0.001 and 4,000 requests a second: hits | 77.0% | 76.4% | **78.1%** | 77.2% |
| the same: cores busy | 0.64 | 0.64 | **0.62** | 0.63 |
| the same, overloaded: reads a second | **6,511** | 5,767 | 6,424 | 6,448 |
| the shop, flat out: hits; pages a second for each busy core | 85.5%; 2,200 | 85.2%; 2,000 | **86.5%; 2,300** | |
| the tracker | 59.7%; **1,300** | 57.7%; **1,300** | **60.2%; 1,300** | |
| the chat | 44.1%; 760 | 43.9%; 760 | **45.5%; 850** | |

Cells gain about a point of hits everywhere, and shared inputs lose up to two. Throughput differs by little more than the noise, which
is about a tenth. Shared inputs take memory from results, and save only lookups that were in memory already, in a mirror or
the store's cache. On a large cluster they would also save calls, but [mirrors](mirrors.md) do that for whole sources. We did not run them there.

Two earlier runs of Quillhouse had shared inputs ahead, at 78,800 reads a second against 65,700 private and 76,500 with cells, and then by
a quarter. In the first the designs ran minutes apart on a machine whose load was changing, and in the second that one had the cores
partly to itself. The first also gave cells five points of hits, at scale 0.003, but it served more reads and so was warmer. Starting all
together removed both gains.

We had hoped that sharing would close [the gap to the best choice of keys](eviction.md), of about five points. It closed one.

The planner chooses, by shape: a lookup that is only shown is a cell, and any other is private. The presumption has a price. A key with a
missing row is filled twice, a page after an `OFFSET` always joins for itself, and deleting a row that pages show evicts them when they are next read.

## Wrong guesses

- We expected to need a fallback that re-evaluates queries with no delta rule. With a join whose
  right side is any operator tree, keyed by what it reads of the left, every deterministic query has
  one: correlated subqueries, `LATERAL` and `EXISTS` are all that join.
- `x IN (SELECT … WHERE z = $1)` first planned as a scan of the whole outer table, when the subquery
  happened to be a primary-key probe. The recorded plans showed it; the answers were right.
