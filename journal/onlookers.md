# Seeing and stopping what runs

**Problem.** An operator whose migration hung could not learn why: `pg_stat_activity`, `pg_locks`, `pg_terminate_backend`, sizes and `EXPLAIN ANALYZE` were all refused. The one remedy was to restart nodes in turn.
The sessions are on up to 400 nodes, and whatever keeps them visible is paid for by 40 million hits a second.

## What a hit pays

| option | a hit does | why, or why not |
| --- | --- | --- |
| Copy the text under a lock, as PostgreSQL does | a lock, and up to 16 cold lines | Kept for every other statement, where it is lost among the rest. |
| Keep an `Arc` of the statement | two atomic writes to a line that all cores share | *Reasoned.* |
| Keep nothing, and wake every connection's task to ask it | nothing | A task that is blocked in a write would never answer, and those are the ones that matter. *Reasoned.* |
| Store the statement's address, and look it up later | one store | The address may be another role's statement by then: a leak. *Reasoned.* |
| **Store a number that is never used twice, and the time** | two relaxed stores, to a line that it reads anyway | Chosen. The rest of a session's record is boxed, so that the prefetch of its state does not grow. |

A cached read that has to wait sets one more bit of that number. So a hit is never seen as `active`, and a simple query shows with `$1` for its literals.

## Asking

An evaluation cannot wait for other nodes. It already stops and starts again when a sequence runs dry, so the same is done here (`query/src/ambient/survey.rs`). The other way was to write the rows into the query beforehand,
as is done for `tributary.caches`. That does not work in a write, nor for a function.

Signals are collected while the statement is evaluated, and sent when it has succeeded. One call for each row would have made 10,000 terminations 10,000 evaluations. A signal names the session's start and its count of statements,
so it may take several ways round a broken link, and needs no memory of copies.

Locks are listed by the nodes that hold them, from each session's ledger, and not by the shards' leaders. Those know neither pids nor advisory keys, and a table's lock would come once for each shard. Only a wait is asked of its leader,
with the question that the search for deadlocks already has. Rows are skipped by a seek, so a session that holds 500,000 costs no more than one that holds one.

The store's estimate of a range leaves out its memory, so a table that had just been loaded had size 0. Keys are in order of their hash, so the first 32 KiB of each shard are a fair sample, and give a count of rows as well.

## Measured

A development build, three nodes of one thread on three cores of a crowded machine. A tenth of the sessions held a row, and a thirtieth waited for one. The median and the worst of five, in ms:

| | 930 sessions | 9,300 |
| --- | --- | --- |
| count `pg_locks` | 9, 12 | 83, 121 |
| `pg_blocking_pids` of every session | 13, 15 | 103, 134 |
| `pg_cancel_backend` of one | 0.6, 2.1 | 2.9, 3.8 |
| `pg_terminate_backend` of all, once | 50 | 448 |

With a node paused, the first look took 1.1 s, and later ones under 1 ms. With it killed, a migration's blocker was found and ended from another node in 3 ms. `tributary.sizes` took 50 ms, with `psql`'s start, for 200,000 rows and for 1.2 million.
What a hit pays was not measured: it is one reading of the clock and two stores.

## Wrong guesses

- That an open `UPDATE` blocks `ALTER TABLE`, as in PostgreSQL. It does not here. What blocks a migration is another's DDL or `LOCK TABLE`, or a writer if the migration itself says `LOCK TABLE`.
- That showing what PostgreSQL shows is safe. An independent check read a password from `query`, after an `ALTER ROLE`. We promise that no query shows one, so the rest of such a text is hidden.
- That the larger of the sample and the store's estimate is the better. After many updates it said 281,000 rows for 200,000, since the disk had the old ones too. A sample that is large enough now stands alone.
- A statement that ended every session, its own too, was dropped before it had told the other nodes. Its own node is now told last.

## What is left

`reltuples` is still -1. There is no `pg_stat_statements`, though `tributary.queries` has much of it. A node that is cut off refuses `pg_stat_activity` like any read. A filter on `pid` is not passed on to the nodes.
