# Speaking the PostgreSQL protocol

## Our own codec

**Problem.** An unpipelined hit is mostly kernel time, so it must cost one read and one write. In a
prototype, stock `pgwire` made four sends for each read and served 49,000 counts per CPU-second. Using
it for everything but hits served 128,000, and a hand-written loop 123,000.

**Chosen:** hand-written, although the hybrid was the plan. With the hybrid, portals, transaction status
and skipping after an error exist twice and must be kept in step, and its handlers answer one `Execute`
at a time, where we must hold writes until `Sync`. What it would still have given us, the framing, is two
small files. TLS and SCRAM can come from libraries without it.

There is still a shortcut for hits, but it shares its state with the full path and may only succeed or
decline. Errors are produced in one place.

**Measured** with `pgbench -M prepared`, 64 connections, one server core, 10,000 resident counts, on a
machine busy with other work: 91,000 to 109,000 reads/s, with 2.3 to 2.5 µs of user time and 6.6 to 7.9 µs
of kernel time each. `strace` counts one `recvfrom` and one `sendto` per read. With the key as a literal
in a simple query it was 30,000, because each new text was parsed. Literals are now [lifted out](sql-front-end.md#literals-in-simple-queries) first.

## A batch is one write

A statement cannot know whether it is the last before `Sync`.

- *Run each in a transaction, and commit at `Sync`.* Every lone `UPDATE` would read its row first to
  report a count, and could then lose a conflict.
- *Look ahead in the input for the `Sync`.* Behaviour would depend on how TCP cut the stream.
- *Defer writes, and put their results into the output later.* Chosen. If the client needs a result
  sooner (`Flush`, a `SELECT`), they move into a transaction.

When the third write of a batch fails, the shards have no results for the first two, but drivers count
results to tell which statement failed. So those two are run again, in a transaction that is dropped.

## Sessions

- `SET tributary.token` never waits: the next statement does. If the `SET` could time out, a client that
  ignored the error would go backwards.
- A write that a majority holds, but that is not visible by its deadline, gets `40003`. Success would be
  true, but the gateway's other connections might not see it.
- DDL inside a transaction at first took effect at once, since refusing it would have stopped every migration tool.
  That was a mistake: it now [commits with its transaction](migrations.md).
- A setting that would change answers, such as a `DateStyle` other than ISO, is `0A000`, never ignored.

## What tests found

Conversations are held with both Tributary and PostgreSQL, and the replies compared.

- An empty query aborted a debug build: `pg_query::scan_tokens` makes a slice of a null pointer when
  there are no tokens. The test that mangles messages found it too.
- PostgreSQL undoes `SET` when a transaction fails, not when it is rolled back.
- On `SIGTERM` we first sent `57P01`, as PostgreSQL does. The restart tests rejected it: clients are
  told to expect `40001`, `40003` or a lost connection. A stopping node now finishes the statements that
  it has, and closes.
