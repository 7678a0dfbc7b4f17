# The ids of one `INSERT` did not rise

**How it showed.** With several sessions inserting on one node, a statement gave a later row a lower `serial` value. SQLAlchemy matches
ids to objects by their order, and so stored children under the wrong parents.

**Cause.** Sessions that ran dry together each fetched a block of numbers, and added it to the node's queue when its task next ran, in
any order.

**Fix.** A block that arrives behind a later one is dropped (`Reserve` in `query/src/ambient.rs`), so the numbers that a node gives out
only rise. A batch that is tried again draws all its numbers afresh, so they rise from one statement to the next as well.

**Test.** `crates/query/src/ambient.rs`: `a_sequence_never_goes_back_when_its_blocks_arrive_out_of_order`.

**Cost.** A rare further gap in a sequence.
