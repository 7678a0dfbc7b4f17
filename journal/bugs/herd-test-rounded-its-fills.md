# The herd's test only estimated its fills

**How it showed.** It failed with 3.002 fills on three nodes, and was then made to round to a tenth. A larger fill could still fail it.

**Cause.** Nothing counted fills. The scenario divided lookups by those of one lone read, and fills differ by what a mirror lends.
Once that lone read made 1,032 lookups and not 516, so six fills would have passed for three.

**Fix.** Nodes count fills for each cache, as `tributary_cache_fills_total`. The scenario allows one for each node and eviction, with no rounding, and
wants at least one as a rule. It waits for every node to hold the feed before it evicts again, so a late fill is counted against its own eviction.
The bar on lookups stays beside it, since only that notices a fill that is abandoned or a lookup that is made twice.

**Test.** `crates/tributary/tests/process/bench.rs`: `a_herd_makes_one_fill_on_each_node`.

**Cost.** One more metric, and one addition for each fill.
