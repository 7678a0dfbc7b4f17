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
