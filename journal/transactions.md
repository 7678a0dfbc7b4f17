# Transactions without locks

*This was the design until `bbb366f`. Transactions now [take locks](locking-statements.md), and only lone writes still begin without.*

**Problem.** A client must be answered statement by statement, but shards take a write only whole,
and lock only between a prepare and its epoch. Transfers between a few hot rows must not need
client retries.

**Options** (reasoned).

- *Locks held from the statement to the commit.* An idle or dead client would stall a hot key, and
  every statement would be a Raft round.
- *Compare and swap on whole rows.* Simple, but two increments of one row conflict.
- *Send the statement, not its result.* Chosen. `n = n - 1` goes to the shard as an expression
  under the statement's filter, and expects the count that the client was given. A column is pinned
  to its value only if something was worked out from it. A pin that is stricter than need be costs
  a second draft at the gateway, not an error.

Reads above `READ COMMITTED` become guards as well, which the shards check under the commit's locks.
Checking them at the gateway, at a newer epoch, would leave a gap before the commit. Phantoms are
guarded by counts: over a key prefix, or over the table. An index cannot be, since it lags.

That left anomalies which PostgreSQL forbids. [A later entry](isolation.md) closes them.

**Hot rows.** A write that spans shards locks for a few epochs, so pgbench's TPC-B at scale 1 ran
at about 100 a second on 32 connections. Now commits that would meet this node's own locks wait at
the gateway and go as one write (`convoy.rs`). If that fails, each goes alone, since one's failure
may be due to another's effects. Commits a second, in three runs of 3 s each, on three local nodes
of a busy shared machine:

| | before | after |
| --- | --- | --- |
| TPC-B, 32 connections to one node | 97, 108, 122 | 1,478, 1,496, 1,434 |
| transfers among 8 rows, 11 connections to each node | 83, 126, 286 | 192, 424, 452 |
| among 100 rows | 519, 1,314, 1,998 | 1,294, 2,029, 2,219 |
| among 10,000 rows | 83 (not explained), 2,193, 3,667 | 3,162, 3,658, 3,732 |

Only the first line is clear of the noise. Convoys of different nodes still take turns. About one
TPC-B commit in 5,000 gets `40001`: it reads back an account's balance, and another changed it.

**What went wrong.**

- `ROLLBACK TO` dropped a write's ops, and with them the only check of what it had told the client.
  Found by replaying random concurrent `SERIALIZABLE` transactions in commit order, at seed 34.
- Found by reading: `SET TRANSACTION READ ONLY` midway went back to the first statement's epoch; a
  long `IN` list was replaced by the value that was read, so a row that moved within the list was
  skipped; and a lone statement ignored a session's `SERIALIZABLE`.
