# A node that was behind acknowledged writes that missed rows

**How it showed.** For the first 2 s of a cut, and on waking from a pause, a node answered `DELETE 0` to a `DELETE` whose row had been
acknowledged elsewhere. `UPDATE`, `INSERT … SELECT` and `DROP TABLE IF EXISTS` did the like.

**Cause.** A write searched the node's own snapshot, and no op can notice a row that the search did not find. With nothing to send, it
asked nobody, unless a timer said that the node was cut off.

**Fix.** A write that searches first has the sequencer name the newest epoch, through its log (`epoch/src/confirm.rs`), and reads at
that or later. Statements that wait together share a question. `BEGIN` asks for a `REPEATABLE READ` transaction, whose snapshot may be
taken by a cached read. DDL that finds nothing to do asks too, and so does a lone write before it reports a constraint that only this
node has found broken. `FOR UPDATE` and other snapshots [came later](locks-and-snapshots-of-a-lagging-node.md). Another session's write
under `synchronous_commit = local` is found only once it is visible, as that setting says.

**Test.** `crates/node/tests/isolation/told.rs`: `a_node_that_was_just_cut_off_acknowledges_no_write_that_finds_nothing`,
`a_node_that_lags_writes_all_the_rows_that_were_acknowledged`.

**Cost.** One round trip and one synced entry at the sequencer for each searching write, and each `BEGIN` of a `REPEATABLE READ`
transaction that is not `READ ONLY`. The sequencer's log has a new kind of request, which older versions cannot read.
