# What a hit costs PostgreSQL

**The problem.** A hit runs no query, yet PostgreSQL paid for it in three ways. Each session was vetted once a second, in the path of its next read, so among 400 clients a hit cost 1,531 µs where the query cost 450.
A new connection was vetted on a cold backend, which cost more than ten reads. And in a transaction, each table's first read is locked there, which cost SQLAlchemy's pages several times what they did straight.

## One vetting for sessions that are alike

A vetting lapses because a right can come and go between two probes, and because settings can be reloaded. Neither is about one session.

| option | why not, or why |
| --- | --- |
| Vet a role on a connection of Tributary's. | Its role cannot become every other, and a session's settings and `search_path` would have to be copied. |
| Presume a new session's state from its startup packet. | It would cost nothing, but a trigger at login can set any role. |
| Renew vettings in the background. | It hides the wait, and PostgreSQL still pays. |
| **Lend one session's vetting to those with the same login, server and state** | Whichever finds it lapsed renews it for all (`relay/local/likeness.rs`). |

The state comes with the question that every login is asked anyway. What had to be ruled out:

- **Two sessions that look alike and then part,** with neither running anything. One has `"$user", public` and the other `public`, and a schema is made. Or one has set what the other only has by default, and the file is reloaded.
  Both now give the catalog a new version, under which each session is asked for its state again. That is the short question, and not the whole vetting.
- **Temporary schemas.** Their names pass from one session to the next, so such a session lends nothing.
- **Libraries.** An old session does not list its own again, so a new one borrows only where one like it has listed them under this version. A review found that this was too little:
  a session that logged in before its role's library was taken away still has it. So another's listing counts only under the version of the borrower's login, and for a minute.
- **Labels of enums.** The same review found that a catalog which came in mid-batch could be borrowed under, before the session's statements were marked as older than its labels. Such a session is now vetted itself. That has no test, since the cache must come back within one wait of a read.
- **Transactions.** PostgreSQL may not have taken in a change there, so a state that is read in one counts for no newer version.

## Reads that cost less than their locks

A node times the locks of each shape. After 256, it relays the shape in transactions if its least time in PostgreSQL is under twice the least of those, and its mean under eight times.
The least, because an overloaded PostgreSQL makes every lock slow, just when costly reads must not be sent to it. Comparing only the query's mean with that failed on a busy machine, where a read by key never counted as cheap. That is decided before the session is asked anything, and relayed reads then [tip the scales](holds.md), so they are not held either.

The time of each such question is also charged to the next hit, up to four times the query's own, beyond which it was a wait. `saved_ms` is net of that, and so is what a cache earns for its tables.
Holds and the following itself are not charged to any shape yet.

## Two habits of apps

- **A tracer's comment** at either end of a query is cut off before it is routed, counted or kept. A nested one is not, since it may not end, and nor is a planner's hint. A fill runs the query without it.
- **A table that is truncated and loaded again** is copied without waiting for open transactions, since the stream has carried it all along. A first copy still waits, because a transaction that comes in parts can go by a definition from before the table was published.

## What it gave

These are single runs unless a range is given, with PostgreSQL, three nodes (one for the two marked) and the client on three cores of a very busy machine. They are from before the review's two fixes.

| PostgreSQL's CPU | straight | through a node |
| --- | --- | --- |
| a read among 3, 60 and 400 clients, 300 a second in all | 169, 254 and 408 µs | 11, 28 and 54 µs |
| a read among 300 sessions (one node) | 309 µs | 24 µs |
| a connection with ten reads (one node, three runs) | 5.3 to 5.7 ms | 4.7 to 5.0 ms |
| a Django page, on a kept connection (two runs) | 0.92, 1.08 ms | 0.04, 0.02 ms |
| the same with a connection for each page | 7.8, 8.0 ms | **8.4, 8.5 ms** |
| the same with `ATOMIC_REQUESTS` | 1.03, 1.02 ms | **1.90, 2.37 ms** |
| SQLAlchemy's default, a transaction for each page | 0.66, 0.56 ms | **2.08, 1.79 ms** |

The recorded application Spirit saved 82%. The other five were not run with caches.

## What is left

[The next step](balance.md) judged transactions whole, charged holds, and split the session.

- **Transactions of cheap reads still lose,** by two to three times. In those runs, two of SQLAlchemy's four shapes were left to PostgreSQL, and none of Django's. The others' means were 0.7 to 2.7 ms, probably since the calls that were timed are the first, beside the copying.
  And one shape that is still served keeps the rest held. Judge a shape by times that are renewed, and a transaction as a whole. With nothing cached at all, the recorded SQLAlchemy pages cost 19% more than straight, all of it for the following.
- A hit among 400 clients costs an eighth of its query, where the aim was a tenth.
- A new role or schema still ends every kept result, a backfill still takes all caches out of use, and a copy starts again after a restart.
- `gateway/src/relay` has grown by about 400 lines, and `RelayedSession` is not yet split into relaying and being served.
