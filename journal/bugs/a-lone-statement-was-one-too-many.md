# A client's only statement was refused as one of "too many costly statements"

**How it showed.** On busy one-thread nodes, the second or third of three large `INSERT`s, sent one after another by the only client, sometimes got `40001`.

**Cause.** A statement or a fill is refused if it keeps its thread for long while several other tasks do. Any task counted, also the node's own work on the
write before, of which each shard and each index has some.

**Fix.** Only tasks that could themselves be refused count (`host/src/workers/relief.rs`).

**Test.** `crates/host/src/workers/tests.rs`, `a_lone_statement_is_not_refused_for_the_nodes_own_work`.
