# In front of a PostgreSQL, a large transaction on any table stopped all caches, and our messages reached other slots

**How it showed.** After 4,000,000 rows were committed to a table with no cache, no cache answered for seconds.

**Cause.** In version 1 of `pgoutput`, the sender puts a transaction aside and goes through all of it at the commit.

**Fix.** From PostgreSQL 14 we ask for version 2 with `streaming`, and keep each open transaction's parts (`follower/parts.rs`). Two traps:

- A part may describe a table as only its own transaction sees it. Such layouts are kept apart until the commit.
- A transaction in parts sends its commit even if it changed nothing that is published. Read again, it may not be in parts, and from 15 it then sends nothing.
  A new follower would take that for another history, so such a commit is not remembered as the last.

A transaction that grows too large for one write, and then rolls most of that back, now costs a new copy.

## Logical messages

We called `pg_logical_emit_message` to make PostgreSQL flush its log, and to put a commit of ours in the stream after a copy. Every slot of the database carries those, and some consumers stop at them.

- A commit that has only an id is not flushed at once. One that has locked a temporary table is, since the lock is logged for standbys, and no slot sends it (`follower/flush.rs`).
- From 15, nothing but a message or a published change gets a commit into the stream. A table of our own would reach publications `FOR ALL TABLES`. So where the database has another slot,
  a finished copy renews the publication's identity instead, which an earlier disk lacks too. That is not used everywhere, because a follower that dies between its two steps must copy every table again.

**Tests.** `crates/tributary/tests/process/follow/stream.rs`.
