# How statements take locks

[The shards' half](row-locks.md) grants locks. This is the SQL half: `query/src/locks/`, `exec/lock.rs` and `alone.rs`.
The aim is that a driver which never retries sees no `40001` under `READ COMMITTED`, at no cost to a blind write.
`bbb366f` is the last release with statements that ran again at `COMMIT`. Choices are *reasoned* unless they have a figure.

## After a wait

| option | |
| --- | --- |
| Start the statement again at a later epoch | Simple, and one snapshot. But it takes rows that PostgreSQL leaves alone, and a large `UPDATE` beside small ones may never end. |
| **Read just that row again, and check it** | Chosen, as in PostgreSQL. `Rel::Lock` sits below `LIMIT`, so a row that no longer matches makes room for the next. |

A statement still starts again, keeping its locks, if its snapshot has grown too old or a row has got another key.

## Inserts

PostgreSQL's insert waits for whoever inserts or deletes its key, but not for one who only locks the row. None of the four modes says that,
so there is a fifth, `Presence`, which conflicts only with itself.

## Lone writes

A lone statement or a batch tries without locks, since its client cannot see the difference. If it loses twice it takes them.
If it is a deadlock's victim it starts again, since nothing has been shown.

Convoys (`convoy.rs`) put one node's writes of a hot row in one prepare. They were removed with the coming of locks, since the children of one parent now prepare side by side.
But a batch that updates one hot row and also writes another shard then fell from 398 a second to 114, with 24 clients. So they are back, for batches that read nothing and hold no lock: 320 a second.
A batch that involves a foreign key reads first, and still takes turns.

A `COPY` that is a whole transaction locked and read each key, at 33 µs of CPU a row on three nodes. It now keeps its rows back and sends them as a lone `INSERT` would (`copy/lone.rs`), at 14 µs, where `bbb366f` took 25.
Only if that meets a lock or a constraint does the transaction take the rows, to wait or to find the line to blame. So a duplicate is reported when the data has ended. All of these are single runs on a busy machine.

## Queues

The first version sorted all waiting jobs for each claim, and 50,000 of them ran into `statement_timeout` on a busy machine. Now a lock under `ORDER BY … LIMIT` asks for the first few rows only, and
for more if those are taken. An index that has the order is read in that order.

With no such index, a node keeps a *shortlist*: the keys of the first 2,048 rows, brought up to date by asking the shards which keys were written since. Rows are always read afresh.
An automatic cache would do the same, but is DDL, and a cost to every write for ever.

Eight workers, 50,000 jobs, in jobs a second. Each is one run on four shared cores of a badly overloaded machine. Tributary is three nodes of a test build.

| | with an index | without |
| --- | --- | --- |
| Tributary | 279 | 229 |
| PostgreSQL 15 | 2,010 | 195, over its first 25 s |

Without an index, about one claim in 800 took over a second. Straight after the 50,000 inserts, claims by an index were slow, and some ran into `statement_timeout`; so the runs began 10 s later. One cause is [gone since](#who-tried-to-break-it-and-how).

## What is left

- DDL does not wait for open transactions. They fail at their commits, as before.
- A migration's lease is in the catalog, where the search for deadlocks does not look. So a migration waits at most 15 s for a row, and then gets `40P01`.

## Tests

`crates/node/tests/isolation/stage.rs` plays each story on three nodes and on PostgreSQL, and compares who waits and what each is told.

## Who tried to break it, and how

Someone who wrote none of it played about 190 stories on three real nodes and on PostgreSQL 15, and compared who waits and what each is told. Then nine clients that never retry ran 14 contended
workloads, also through psycopg's pipelines and asyncpg, and some while shards split or a node was restarted or killed. No update was lost, and no job was done twice. A killed or paused holder's rows were free
after 1.4 to 3.9 s, and it never committed. 600 waiters for one row all got it, and 21,000 waits that timed out left memory flat. These were wrong, and each has a story in `isolation/waits.rs`:

| what happened | why | now |
| --- | --- | --- |
| Half of the transactions with one multi-row `UPDATE` got `40P01`. | A scan, an index and a lone statement's ops each had another order. | Rows are locked in the order of their keys. A lone statement of several rows that meets a lock takes real locks. |
| About 1% of a queue's claims got `40001` while shards split. | A statement started again only if a grant had given it a later epoch. | It waits for the next epoch. |
| Whoever waited for `LOCK TABLE` or `TRUNCATE` got `40001` later on. | The abandoned attempt had noted the table's old revision. | It notes nothing. |
| `FOR SHARE` passed `LOCK TABLE`, and read rows that were about to change. | That locked the rows only `FOR SHARE`. | `FOR UPDATE`, whatever its mode. |
| Two crossed `LOCK TABLE`s hung for 15 s. | They waited for a lease, which the search for deadlocks cannot see. | They wait for their turns first. |
| A table's writer that went on to lock it got `40P01` from one that waited for it. | The waiter had the turn. | The writer needs none. |
| A lone change of a unique value passed `FOR KEY SHARE`, and moves of one row deadlocked. | They took no lock, or queued for keys that the row had left. | Both take locks at once, up to 64 rows. With no such bound, a move of 6,000 rows over slow links took too long. |
| A lone write hung for 5 s in a deadlock through its session's advisory lock. | It started again, which frees no such lock. | It gets `40P01`. |

Two things were slow. Workers that each took ten jobs soon held all of the first rows, and then every claim sorted the whole queue; now it reads four times as far, and again. And a read by an index
straight after 50,000 inserts took 1.5 s, as in `bbb366f`, since rolling its window forward inserted each change in the middle of a list. Now they are merged in order, and it took 0.24 s (single runs on a busy machine).

Still open: a lone write behind `LOCK TABLE` waits for the lease, so it gets `40001` at the default timeout, even in a deadlock. And several lone `TRUNCATE`s beside transactions that update every row
give way again and again: one statement took 8 s, and one in 58 got a needless `40P01`.

After these changes, eight workers drained 50,000 jobs, each once, starting straight after the inserts: in 158 s with an index and updates, and in 140 s with no index and deletes. That is one run each of a test build,
on three cores of an overloaded machine. In the second, three statements ran into `statement_timeout`, and we did not find out why.
