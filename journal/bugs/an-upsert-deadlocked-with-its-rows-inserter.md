# A lone upsert deadlocked with the transaction that had inserted its row

**Found by** the random comparison with PostgreSQL, once it had four more moves, which changed what its seeds draw.

**How it showed.** A transaction inserted a row, a lone upsert of that key waited for it, and the transaction's own update of the row then got `40P01`.

**Cause.** The upsert needs two modes of the row, and took them in turn. It had the right to update while it waited for the row's presence.

**Fix.** A write that waits for its turn asks for all its modes of one row at once. An insert still does not queue behind it.

**Test.** `an_upsert_that_waits_for_an_insert_does_not_keep_its_inserter_from_the_row` in `crates/node/tests/isolation/needless.rs`. It is the shortest form of seed 13, which failed before.
