# A cell that was made for a colliding key went stale

**How it showed.** With keys such as `(100, 7)`, 58 of 60 cached counts were wrong for good after one large `INSERT`.

**Cause.** A key of three bytes has the same hash as a neighbouring key of any other source. A cell was made for whichever key changed under a
hash that some page showed, so also for a source that no page showed. Notices for the whole of such a source were skipped, and the cell
later overrode a page's correct copy.

**Fix.** A cell is made only if a page shows that hash *of that source*, and goes with the last such page. While that page can be read, its
sources are heard, and if their changes are lost it is evicted. So no cell outlives the news of its source.

The hash is as it was. It is stored, in frames and in an index's debts, where another would hide changes after an upgrade. A collision between
sources now costs a step that finds nothing to do, and no eviction.

**Test.** `sim/tests/sim/collisions.rs`, `a_source_that_no_page_shows_gets_no_cell_to_go_stale`.
