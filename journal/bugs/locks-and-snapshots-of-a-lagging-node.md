# A lagging node still missed rows to lock or write, and found rows that were gone

**How it showed.** With 400 ms on a node's links, `SELECT … FOR UPDATE` there missed a row that had been acknowledged elsewhere. So did
a `DELETE` under `REPEATABLE READ`, if a read had taken the snapshot and the level came from the session's default or from
`SET transaction_isolation`. A `COPY`, or an `INSERT` in a transaction, got `23505` for a row whose deletion had been acknowledged.

**Cause.** Only searching writes, `BEGIN` and `SET TRANSACTION` asked the sequencer, and a snapshot was trusted unless that had failed.
Only a lone write doubted a constraint, and a `COPY` had just stopped being one.

**Fix.** `FOR UPDATE` asks too. A snapshot is trusted only if the sequencer was asked first. Otherwise a search for rows to write or
lock is also made at the confirmed epoch, and gets `40001` if that makes a difference. Under `READ COMMITTED` a statement that breaks a
constraint is drafted again at a confirmed epoch before the client is told (`query/src/transaction/confirm.rs`).

**Test.** `crates/node/tests/isolation/told.rs`: `a_node_that_lags_locks_all_the_rows_that_were_acknowledged`,
`a_snapshot_that_nobody_confirmed_hides_no_row_from_a_write`, `a_node_that_lags_finds_no_duplicate_in_a_row_that_is_gone`.

**Cost.** A round trip to the sequencer for each `FOR UPDATE`, and for each broken constraint in a transaction. A node that is cut off
answers both with `40001`. A search at an unconfirmed snapshot is made twice.
