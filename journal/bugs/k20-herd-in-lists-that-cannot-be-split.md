# A herd was not coalesced in lists that cannot be split

**How it showed.** Twenty readers each named one large key in another list, in a query with a `LIMIT`. The key's rows were read twenty times.
So they were in a list whose rows are counted together, or that has over a hundred elements.

**Cause.** Such a list is one key, so each reader's list was a fill of its own, and fills shared nothing.

**Fix.** Whatever their query's shape, those fills ask the same of the sources. So the fill of a list posts each range that it looks up, and another at the
same epoch takes that answer (`view/src/serve/commons.rs`). If the first fails, or takes half a second, one of the others takes over what they have in common.
The key's rows are now read once on each node that fills any of the lists.

**Test.** `crates/sim/tests/sim/herds.rs`, `lists_that_cannot_be_split_read_the_key_that_they_have_in_common_once`: 150 readers made 60,300 lookups without the fix.

**Cost.** Each list is still evaluated by itself, so the shards are spared and the node's own threads are not. Its fill takes a lock and copies its windows' handles
for each batch. Lookups are held for up to a second, in 32 MiB and the last two batches, beside the budget.
