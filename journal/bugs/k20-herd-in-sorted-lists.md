# A herd was not coalesced in sorted lists

**How it showed.** Twenty readers each named one large key in another list, in a query with an `ORDER BY`. The key's rows were read twenty times.

**Cause.** The planner split a list into keys only if its rows could come in any order, since the parts' rows were simply appended.

**Fix.** A sorted list is split too, unless its order reads the list itself. Each part's rows are written with bytes that sort as the rows do, and
are merged by those (`view/src/render.rs`). So its parts are shared, kept and evicted as those of any other list are.

**Test.** `crates/sim/tests/sim/herds.rs`, `sorted_lists_that_differ_share_it_too`. The order is checked by `a_sorted_list_has_the_order_that_it_has_without_a_cache` in `lists.rs`.

**Cost.** A read from parts sorts its rows, and never asks another node for a part. A list of cheap parts is kept whole after its second read, by a
fill of its own, where its first fill used to be kept. Such a cache is renewed once at the upgrade.

**Other lists** [share their lookups](k20-herd-in-lists-that-cannot-be-split.md) instead. A list with a `LIMIT` is one key: split, each of a hundred elements would fill and decorate a whole page where the list needs one.
So is one of over a hundred elements, or one whose rows are counted together, whose parts would have to be merged by their aggregates.
