# Copying a table without making the app wait

Until `bbb366f` a copy was one `COPY` under one lock, and its table's changes waited in memory. That [stopped the app](bugs/g1-a-copy-made-the-app-wait.md),
and [used up the node](bugs/g2-small-writes-during-a-copy-took-kilobytes.md). The options below were reasoned about, and only the chosen ones were built.

## Who notices a waiter

| option | why not |
| --- | --- |
| The node polls `pg_locks` | It does nothing while the node is paused or cut off. |
| `statement_timeout` | It does not interrupt a backend that is blocked in writing to us. |
| Short pieces in cursors `WITH HOLD`, which free the lock before they send | Each needs a query, and some tables cannot have one (below). They do nothing for the queue for a lock. |
| **A loop inside PostgreSQL that ends our sessions** | Chosen. `pg_blocking_pids` covers holding, queueing, and `CREATE INDEX CONCURRENTLY`'s wait for our snapshot. It costs a connection, and 50 looks a second. |

## What a piece is

Ranges of pages read the disk in order. But an update can move a row from a page that is yet to be read to one that has been, and the stream omits its large
values, so the row would have to be fetched by key. And PostgreSQL 13 cannot scan a range of pages. **Ranges of the key** have neither fault.
They cost random reads where the key is not in the table's order.

A range takes a query, and the planner runs functions in the table's indexes and statistics, which is how an owner [once ran code as our role](bugs/f1-create-cache-ran-a-strangers-code.md).
`SET ROLE` is no defence, since a function can undo it. Looking first leaves a race with `CREATE STATISTICS`, which only `SHARE UPDATE EXCLUSIVE` keeps out.
So a second session holds that lock from the look until the first row. Waiting for it stops an autovacuum, so pieces grow fourfold each time that they have to wait.
A table that has such functions is read whole, and from its start each time that it gives way.

## Where changes wait

Applying them at once would hold nothing, but each piece would have to be merged at its own place in the stream, and a table that is read whole is one piece.
A file serves both. Its replay expects nothing of the rows, since later pieces show some changes already. The copy's own task replays all but the last 256 KiB,
so other tables' caches do not fall behind meanwhile. Changes are stored as ops on our own columns, which keep their places, so a copy outlives `ADD COLUMN`.

## Measured

These are single runs of an optimised development build, with one node and PostgreSQL 15 on four busy cores.

A table of 4 million rows was copied to three shards under 1,800 writes a second, which moved keys and left large values unchanged. Once a second it was locked, or given a
column. The copy took 71 s and ended up exact. The 72 locks waited 13 ms at the median, and 29 ms at most. With autovacuum on, one of 60 waited a second, which is how long
PostgreSQL takes to stop an autovacuum. The node's memory peaked at 454 MiB.

Copying such a table to one shard, 127,000 writes added 9 MiB to a peak of 241 MiB. That is 75 bytes each, against 13 KB before. No larger table was tried.
