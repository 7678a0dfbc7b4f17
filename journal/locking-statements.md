# How statements take locks

[The shards' half](row-locks.md) grants locks. This is the SQL half: `query/src/locks/`, `exec/lock.rs` and `alone.rs`.
The aim is that a driver which never retries sees no `40001` under `READ COMMITTED`, at no cost to a blind write.
`bbb366f` is the last release with `convoy.rs`, and with statements that ran again at `COMMIT`. Choices are *reasoned* unless they have a figure.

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

Convoys used to put one node's writes of a hot row in one prepare. Their main use was many children of one parent, and those now prepare side by side at the shard.
A batch that updates one hot row and also writes another shard has lost by that: 342 a second before, and 92 after (a release build against a test build, on four busy cores).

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

Without an index, about one claim in 800 took over a second. Straight after the 50,000 inserts, claims by an index wait until it has them, and some ran into `statement_timeout`; so the runs began 10 s later.

## What is left

- DDL does not wait for open transactions. They fail at their commits, as before.
- A migration's lease is in the catalog, where the search for deadlocks does not look. So a migration waits at most 15 s for a row, and then gets `40P01`.

## Tests

`crates/node/tests/isolation/stage.rs` plays each story on three nodes and on PostgreSQL, and compares who waits and what each is told.
