# A read that outlasts its epoch

**Problem.** A `count(*)` just after an [`UPDATE` of five million rows](spools.md) failed with "the epoch is older than the shards remember".

A replica reads at an epoch by undoing what came later. It keeps five seconds of that, or 32 MiB, and a node keeps ten seconds of epochs. A large write is acknowledged while up to 128 of its rounds are yet to be stored, and storing them
fills the 32 MiB in about a second. But the large write only made it quick: **any statement that read for five seconds beside any write to its table failed,** and did so again each time.
Only a transaction with a snapshot, `COPY … TO` and a write in pieces had their tables frozen.

## Options

All but the last were only reasoned.

| | why, or why not |
| --- | --- |
| Keep more undo while a scan runs | It is the size of the write, in memory, and each page walks all of it. |
| A replica keeps a snapshot for a scan that it is serving | No message is needed. But a shard or a table that the statement has yet to reach is forgotten meanwhile. |
| Replicas answer ordinary reads from a frozen store | Filters stay at the shard, and nothing is done twice. But the moments, the change log and splits would each need a second way to last. |
| Go on from the scan's place in the frozen table | It saves at most five seconds, and does nothing for a walk through an index. |
| **Freeze after a second, and start again at the same epoch if that is forgotten** | Chosen. A transaction's snapshot already does just that. |

## The design

- **A query that scans, or reads by key more than eight times, sets a timer** (`query/src/tables/lasting.rs`). Others pay for one counter. If it still runs a second after its statement began, every node freezes its tables.
- A query that fails sooner is already run again at a newer epoch, for up to two seconds. The timer counts from the first run, so a later one freezes at once.
- **A write whose search has failed so goes [in pieces](spools.md),** which read frozen tables. It does not if it has waited for a lock, since it would then see later rows.
- **A frozen replica no longer copies the rows of committed rounds.** That was refused beyond 256 MiB, so dumps and backups failed just after a large write too. A page now reads the rounds that it meets from the snapshot, and ends where a round does.

## How it is shown

`sim/tests/sim/long_reads.rs` walks a list for over twelve seconds while all its rows are rewritten in rounds. Without the change, both of its tests fail with that message.
The shard's model freezes every moment that has committed prepares, and reads them all after its last trim and restart.

On one node of two threads, with 2.5 million rows, the old program gave the error after 2.4 s. The new one answered in 11.9 s, on an overloaded machine. That is one run of each.

## What is left

- `SELECT … FOR UPDATE`, a write at a snapshot, and a write that [cannot go in pieces](../crates/sql/README.md#large-writes) still fail after five seconds of others' writes.
- Frozen tables have no indexes and no filters at the shard, so the second run can be much slower than the first.
- In a transaction, a write in pieces locks its table, although it may change only one row.
- A node freezes for 32 queries at once. Further ones fail as before.
- A scan that begins just before a large write shows can lose its undo before its timer. It is then run again only if it is under two seconds old.
