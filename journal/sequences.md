# A sequence has one holder

**The problem.** Each node took blocks of 32 to 8,192 numbers from the sequencer, and kept them. Through a pool, 140 of 300 rows that were inserted one after another were
[missing from their own `ORDER BY id DESC LIMIT 20`](bugs/n1-serial-ids-went-back-between-nodes.md). `bbb366f` is the last release that does that.

| Option | Order | Cost of an `INSERT` | Why not |
|---|---|---|---|
| Blocks on every node that expire after a few milliseconds | Nearly | None | It only narrows the bug, and wastes a block each time |
| Every number through the sequencer's log | Yes | A Raft round, and a memento | It doubles a write's latency, and makes the sequencer the limit |
| A counter on a shard | Yes | A Raft round | The same, and a hot row |
| Ids from a clock | No | None | They are not dense, and overflow an `integer` |
| **One node holds the block, under its lease** | Yes | A round trip, shared | Chosen |

## The design

**Taking a block is the appointment.** We first planned a separate appointment, made by the sequencer when a node went down. But a node that wants a number already knows best that the holder does not answer. So it asks the sequencer for
a block "in place of this holder", and the first such request wins. A new holder is above the old one's block by construction. A sequence that is used through one node is held there, and costs no message.

**Order rests on the lease, and uniqueness does not.** The new holder waits until its epoch has settled. The old one has then heard of it, or has no lease. With the planted bug `holder-ignores-lease`, numbers go back and none repeats.

**A holder that has been replaced still serves those who waited for its appointment.** They began before any later number. So two nodes that cannot reach each other take the sequence in turns, slowly, and neither starves.

**A statement asks for what it needs.** Evaluation cannot wait, so a statement that lacked a number used to stop, take 64 or more, and start again. What was left stayed on the node. Now it would be a gap after every statement.

| Option | Why not |
|---|---|
| Run once with made-up numbers, to count them | They would reach keys, locks and settings |
| Double the request each time, and lose the rest | Up to half of an `integer` sequence goes in bulk loads |
| **Count the calls that are sure to be made, before each batch of rows** | Chosen. Others double, and give back what is left |

The holder takes numbers back only if it has given nothing since. So one client sees PostgreSQL's very numbers, and concurrent ones see gaps only after calls that could not be counted.

**`CACHE n` is for each session**, as in PostgreSQL, and not for each node. That needed no shared state, and `DISCARD SEQUENCES` and `last_value` then agree with PostgreSQL.

**The next block is asked for when half of the last is left**, so that no statement waits for the sequencer. A backup still records the end of the block, since asking every holder would let one slow node fail it.

## What it costs

Three nodes of one thread each shared three cores with `pgbench`, on a machine that was overloaded with other work. Each figure is the median of three runs of 3 s, and single runs differed by a third or more.
The lone client was not on the holder's node. The new build also has the lease, so compare each `serial` with the row above it.

| | `bbb366f` | One holder |
|---|---|---|
| One client, `INSERT` with its own key | 4.9 ms | 4.8 ms |
| The same with a `serial` | 5.5 ms | 4.9 ms |
| 192 clients, `INSERT` with its own key | 11,200 a second, 79 µs of CPU each | 9,900 a second, 101 µs |
| The same with a `serial` | 10,900 a second, 85 µs | 9,300 a second, 118 µs |
| One client, `SELECT nextval` | 22 µs | 76 µs |
| 192 clients, `SELECT nextval` | 94,000 a second | 41,000 a second |
| `INSERT … SELECT` of 100,000 rows | 2.4 s | 1.7 s |

So a number costs a round trip, 54 µs here, and about 10 µs of CPU under load. That is lost in the noise of a write's latency. The bulk insert no longer starts again each time that it runs dry.

**What we missed at first.** Some clients send each row of a `COPY` as a message, and each took a request. Messages that have arrived together are now loaded together.
A pipelined batch of inserts into a table with a foreign key still takes one request for each.
