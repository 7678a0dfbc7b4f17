# Mending claims read whole rows, and failed in silence

**How it showed.** On three real nodes, at [an upgrade](an-upgrade-kept-what-a-loss-had-left-wrong.md) with a `UNIQUE` on a table of 600 rows of 1 MB. One node grew to 873 MB, where the others took about 250. Larger rows could have taken
all its memory, and then that of the next node to try.

**Cause.** Claims are checked 512 rows at a time, and all columns of those were fetched. And if an attempt failed, it was made again without a word, while writes were refused.

**Fix.** Only the key and the constraint's columns are fetched, also when a constraint is added (`Builder::claimed`, in `query`). The log says every ten seconds what holds the mending up (`gateway/src/claims.rs`).

**Test.** `crates/sim/tests/sim/upgrades.rs`: `an_upgrade_reads_only_the_columns_that_claims_are_made_of`.
