# A count that shows in 100,000 feeds

## The problem

A feed shows each thread's votes. If results are stored as finished bytes, a vote on a viral thread
rewrites every resident feed that shows it, in every epoch.

## The options

1. **Finished bytes, rewritten.** The fastest hit. A write costs as much as its fan-out.
2. **Always assemble from shared cells.** A write costs one cell. But a cell is about 180 bytes and
   a feed refers to 100, most of which no other resident feed shows, and every hit chases them all.
3. **Cells made on first write.** A page keeps its own copy of each looked-up value, and an 8-byte
   hash. The first change to a key that some page shows makes one cell, which overrides all copies.

## The choice

The third. The planner calls a join a *decoration* if it is an outer join to at most one row that
only the output reads, since that cannot change which rows are shown. ([Two more kinds](operator-state.md#sharing-built-and-measured) came later.)
Decorations get no routes, only
a count of watchers, so a change to one never visits a result.

A hit renders from the page and any cells. A result that is read often also keeps its finished
bytes, which are good for as long as none of its cells has changed; a small table of last-changed
epochs, indexed by hash, answers that with one load for each slot. So a hot page is a copy, a
lukewarm one costs no second copy in memory, and rewriting is paid by reads and not by writes.

The cost is one more way to be wrong: a cell that missed a change must die before a new page can
refer to it, although earlier versions of evicted pages may still hold it. Reading the first draft
found that hole twice, once for a failed pull and once for a bulk load.

## Both sides, measured

Commit `b9e1986` is the first option: it keeps every join in the body, so a result holds its rows whole
and each change is stepped into it. The next commit removes it. The two ran side by side, once, on a
busy machine, at scale 0.001 on three nodes of two cores, without polling.

| | whole results | cells |
| --- | --- | --- |
| CPU for a vote on a thread in 100 feeds, all nodes, at 200 votes/s | 3.7 ms | 2.5 ms |
| the same in 10,000 feeds | 9.8 ms, and a fifth of the feeds were evicted | 2.5 ms |
| the mix at 20,000/s: cores busy | 2.16 | 1.91 |
| the mix: lookups a second | 151,000 | 90,000 |

Whole results lose on the ordinary mix too, which we had not expected. Their joins hold a second copy
of each row, so fewer feeds fit, and they look up names and counts for the spare rows as well. A
version that stored only finished bytes might do better there, but not on fan-out.
