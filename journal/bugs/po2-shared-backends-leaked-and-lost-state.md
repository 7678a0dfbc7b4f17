# Shared backends leaked and lost sessions' state

Covers po2, po5 to po24, po26 to po28, po30, po32, po33 and st9.

**Who found it.** An outside review of pooling, which played the same messages straight to PostgreSQL and through a node, and one of costly input (st9).

**How it showed.** Once PostgreSQL was nearly full, sessions began to share backends, unasked. A policy then showed another tenant's rows (po7), a locked-out
session went on writing (po5), and one client ran another's statement (po6) or took its identity (po32). A cancelled write ran later (po21), and half of a rolled-back
transfer was committed (po2). Settings, sequences' values, locks and statements were lost or passed on, and sessions hung or were ended. With no sharing at all, the question
asked at each login could wait for ever (po30), and the search for state took quadratic time (st9).

**Cause.** Whether a session could move was guessed from a list of what is unsafe. PostgreSQL cannot list a session's state, so no such list is whole. And a parked
session has no process that PostgreSQL could end or tell.

**Fix.** Sharing is deleted. A client keeps its backend, and a login too many gets PostgreSQL's `53300`. `--pool` is refused, with the advice to put PgBouncer in front
of the nodes. The catalog keeps an unread field, so that stored ones decode as they are. The last commit that has [pooling](../pooling.md) is `6b053e90`.
Making it optional would have left 15 of these bugs, and moving only what is provably safe would have pinned nearly every app.

**Test.** `crates/tributary/tests/process/follow/pooling.rs`. Each of its tests fails on `6b053e90`.

**Cost.** Clients are limited to `max_connections`, where 5,000 had run on 50 backends. More need PgBouncer, which is one more process and one more hop.
