# Portals that ran late showed a later state than the next

| How it showed | Cause | Fix |
| --- | --- | --- |
| A portal that has an effect, asks about its session or is too large saw what others committed after its `Bind`. One that was bound after it then showed an earlier state. | It cannot run early, and read at `Execute`. | It notes the epoch and the catalog, and reads at those (`gateway/src/session/portals.rs`). |
| So did one with `FOR UPDATE`, which also got `0A000` after any write of its own transaction to its tables. | The same. | It runs early without locking, at a confirmed epoch, and again at `Execute` to lock. If the second run has all the rows of the first, those are the answer (`gateway/src/wire/ahead.rs`). |
| One with `FOR UPDATE` and a limit went on giving rows that its own transaction had changed. | All rows are read at the first `Execute`. | Each comes with the keys of the rows that PostgreSQL would lock for it (`sql/src/trace.rs`), and is skipped if one has been written (`gateway/src/wire/rows.rs`). |
| 25 connections held 3 GB in portals, three times the node's room for results. | Room is counted in whole mebibytes, and each result was smaller. | It is taken for the sum of a connection's portals. |
| 40 portals with one short row left in each held 1.2 GB. | That row kept the buffer of the whole result alive. | What is left is copied once it is under half. |
| After a result of just under 128 MiB was read ahead, `Bind` got `54000`. | Rows that the client had not asked for counted against its limit. | They have a bound of their own. |

**Cost.** A query with `FOR UPDATE` runs twice if anything comes between its `Bind` and its `Execute`. A portal that runs late is not served by a cache. It gets `40001` if
its epoch is forgotten while a later portal waits. A connection's portals may hold up to twice as much as before, within the node's room.

**Test.** `crates/node/tests/sessions/portals.rs`: `a_portal_that_runs_late_shows_no_later_state_than_the_next`, and the seven that follow it. `gateway/src/wire/rows.rs`: `an_unfetched_row_does_not_keep_the_whole_result_alive`.

**Tried against it.** Random exchanges of `Bind`, `Execute` with and without a limit, savepoints and writes, over joins, views and `WITH`, were compared with PostgreSQL message for message. With
the transaction's own writes, they differed only by `0A000`: 6% of them, where it had been 23%, and another 3% had given other rows. With another's writes, they differed as below, and in when a conflict is told.

A second attack found these in the fixes themselves. The same tests show them.

| How it showed | Fix |
| --- | --- |
| With a limit, `coalesce(n, (SELECT …))` over a view raised the error of the subquery that it skips. | Tracing adds columns, and no operator. |
| Rows were skipped that a sorted view had locked already. None were for a self-join, or a `FOR UPDATE` in a subquery of `FROM` or `WITH`. | Each place that reads a table is traced for itself. Where the keys cannot tell, a write before the first `Execute` gets `0A000` as it used to. |
| A portal with a later one waiting got `40001` after unrelated DDL. | Only its own tables have to be unchanged. One that locks first tries the tables as they are. |
| `FOR UPDATE` beside `random()` or `clock_timestamp()` gave a row that another had deleted, and its `COMMIT` failed. | It reads the tables as they are, unless a later portal is waiting. |

## One moment, or a refusal

Those fixes left six ways to differ, all of one kind: where a portal could not read as of its `Bind`, it read the tables as they were by then. A locking one did so if a row had changed or if it called `random()`.
Any late one did once the shards had forgotten its moment. Commit `bbb366f` is the last with those fallbacks, and with the second run that compared rows.

Now a portal either runs when it is overtaken, or reads at that moment and at no other. A locking one runs once, at `Execute`, and its row locks follow a changed row as PostgreSQL's do.
One that only reads settings runs early, and again only if a setting has changed. All else gets `0A000`: a moment that has passed, a locked row that may have moved to another key, its own transaction's write before its first `Execute`,
such a write beside a lock whose time depends on PostgreSQL's plan, and rows whose locks a `ROLLBACK TO` has freed.

| option | why not |
| --- | --- |
| Lock when the portal is overtaken | It would never fail, but others would wait for a query that PostgreSQL has not begun, and could deadlock with it. |
| Keep the shards' state for as long as a portal is open | Snapshots for long reads serve only scans, and involve every node. |
| Keep the second run, for its own transaction's writes | It was most of the code, and could not tell a changed row from one that `SKIP LOCKED` passes over. |

**Cost.** A locking query whose own transaction writes to its tables between `Bind` and the first `Execute` used to be answered in simple cases, and is now refused. So is one that waits for over about five seconds of writes.

**Test.** `a_locking_portal_sees_no_more_of_anothers_write_than_the_rows_that_it_locks`, and the five that follow it.

**Who tried to break it.** Someone else played 400 stories beside PostgreSQL 15: ten queries, ten writes or settings between `Bind` and `Execute`, before or after a first fetch, at two isolation levels. 379 agreed, and 12 got `0A000`.
In six, PostgreSQL locks or evaluates rows only as they are fetched, where a portal here does all at its first fetch. In three, an `UPDATE` that is the first statement under `REPEATABLE READ` takes its snapshot at `Execute`, and not at `Bind`.
