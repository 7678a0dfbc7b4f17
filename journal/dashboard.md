# A dashboard that costs nothing until it is looked at

**Problem.** An idle node is to burn nothing, a hit is to do nothing extra, and a cluster may have
1,000 nodes. Yet the page wants rates, a p99 that includes hits, and hot keys.

**Options** (reasoned).

- *Each node records history.* The charts would be full on opening, but every node ticks for ever, and
  that is what Prometheus is for. The browser keeps history instead.
- *The browser asks every node.* It may not reach them, and each would want a login.
- *One node asks all.* That is 1,000 connections from it. So it asks 32, which ask the rest.
- *Rank hot keys by the eviction policy's counts.* They saturate at 255, on purpose, so they cannot
  rank the hottest. One read in 61 is sampled instead, and only while a page is open.

Each node turns its own counters into rates. Differences of cluster-wide sums would spike whenever a
node restarted or missed a round.

`tributary_lag_seconds` is zero whenever a node is between epochs, so as a chart it would say little.
Freshness at first timed how long the newest epoch had still to settle, which [read far too low](bugs-found.md). Shards'
leaders now time samples of real writes.

Residency is shown for a cache as a whole, and upqueries for each source. Operators have no state of
their own to count: it all belongs to keys.

There is no framework and no build step, so that `cargo build` is all that anyone needs. The page for
1,000 nodes is tested with made-up data, and the tree with 70 nodes in memory.
