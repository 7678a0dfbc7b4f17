# A herd was not coalesced in a snapshot, or in a list

**How it showed.** On five nodes, three waves of 300 readers of one evicted key made 421 fills under `REPEATABLE READ`, and 366 when each named it in
another list. About half were refused. Reads in a snapshot never made a key resident. A result too large to keep was filled again for every straggler.

**Cause.** Only a read of the newest rows of a single key joined a flight. A snapshot's read, and a list's missing parts, were evaluated privately.
The planner also did not split a list whose rows are grouped by its element, so each such list was a key of its own.

**Fix.** Every fill is a flight of its key and epoch (`view/src/serve/filler.rs`), and its answer lingers for half a second if more readers are likely.
A snapshot's read takes the same path as others: it asks the owner, is counted, and may be kept. A list's parts are each a flight with a page of their
own, and make their lookups in common (`together.rs`). The planner splits a list beneath a grouping by its element. The same waves now make 5 fills.

**Test.** `crates/sim/tests/sim/herds.rs` counts fills and lookups exactly: `a_herd_makes_one_fill_on_each_node_and_no_lookup_twice`,
`snapshots_share_one_fill_for_each_epoch`, `lists_that_differ_share_the_fill_of_the_key_that_they_have_in_common` and
`a_herd_shares_the_fill_of_a_result_that_is_too_large_to_keep`. The first replaces the herd scenario's bar that was rounded to a tenth.
`cache_fills_total` now counts a fill as it begins, so that the scenario's exact bar sees abandoned ones too.

**Cost.** Each miss takes a second lock and a few allocations, and each missing part of a list a small fill of its own. Lingering answers take up to a
sixteenth of the budget beside it. The planner's number rises to 2, so a cache with a grouped list is renewed once at the upgrade.
A list whose rows are limited or counted together is still one key, but [shares its lookups](k20-herd-in-lists-that-cannot-be-split.md). Sorted ones have [a fix of their own](k20-herd-in-sorted-lists.md).
