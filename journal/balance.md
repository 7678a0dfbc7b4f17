# Whether caches pay, in front of a PostgreSQL

**The problem.** [A hit is cheap](likeness.md), but being able to serve it is not. Each relayed result is [held](holds.md) for a barrier, the session is asked for its state afterwards, and in a transaction
each table is locked. Nothing added those up. The recorded SQLAlchemy pages cost PostgreSQL 4.7 times what they did straight, and waited 15 times as long, while `saved_ms` claimed a gain.

**How we knew where it went.** PostgreSQL logged the duration of every statement during `replay`, and those were summed by text. In milliseconds for each page:

| app | its pages, straight | the follower's checks | rechecks | fills' bearings | vettings |
| --- | --- | --- | --- | --- | --- |
| SQLAlchemy | 0.36 | 4.6 | 0.7 | | 0.04 |
| Spirit | 5.3 | 1.4 | 0.06 | | 0.24 |
| Gitea, still warming | 5.9 | 6.6 | 0.16 | 2.3 | 0.19 |
| Redmine | 10.8 | 14.8 | 2.5 | 2.1 | |

All figures here are from three cores of a machine with a load of 60 to 135, shared by PostgreSQL, three nodes and the client. Trust the counts more than the times.

## One account

Each hit is credited its query's least time, and bears all that was spent since the last (`gateway/src/relay/local/thrift.rs`). That one entry goes to its shape, for `cost_ms`, and to the follower's *balance* (`follow/src/freshness/balance.rs`).
When the balance has lost a second, automatic caches *rest*.

| choice | why |
| --- | --- |
| A question costs the least time of its kind, and not what it took. | An overloaded PostgreSQL makes questions slow, while the prices of queries that hit are never renewed. Caches would go off just when they are needed. |
| Waits count by the clock, once however many share them, and for half. | Many sessions share one barrier, so the cost is at most half a core while savings grow with the load. About half of a lone wait was PostgreSQL's CPU. |
| The cluster decides, and not each node. | A node that tried serving alone would find the scales set for the others, and always lose. |
| Costs are charged only to hits. | A night of writes then drains nothing. The scales deal with that. |
| Caches that were asked for, and reads of over 10 ms, are always served. | The first is the user's word, and the second repays a barrier of its own. |
| A rest ends after 50 s of relayed reads, or ten minutes. | A trial then costs 2% at most, and comes sooner as load grows. |
| Rejected: predict the gain from counts, with no trials. | While resting nothing is studied, so it is not known which reads could hit. |

A transaction is judged whole, in the account of its first read. Judging each shape had relayed the cheap reads among the costly ones, and each of those was then held, which cost more than its lock.

## Warming

Gitea's first 160 pages took 17 to 18 s, against 2 straight. Half of its reads hit, so the scales did not tip, and the other 2,470 were each held for about 5 ms. Ignoring losses while results grow would have kept that.
So a balance that loses while results grow has them *warmed*: fills go on, cheap hits are relayed, and nothing is held. Holds in the first two passes fell from 3,460 to 435.

**A wrong guess** was to count those relayed reads as hindered. No shape then earned a cache until the warming ended, and 27 copies came at once afterwards.

## A lock that raised no floor: built, wrong, and removed

`LOCK … NOWAIT` with no floor unless it had to wait made Django's `ATOMIC_REQUESTS` cost 0.57 to 0.85 ms a page, against 1.15 straight, and SQLAlchemy 0.40 to 0.53, against 0.86. The argument was that a free lock shows the session nothing.

It does: that the last holder has finished. A writer that takes `LOCK TABLE` commits, the reader gets its lock at once, reads the old rows from a cache, and then the new ones. It did so in 40 of 40 tries, and PostgreSQL never does.
`b9196d82` has the code. To have that gain, a node must learn without the catalogs' check that the stream has passed the lock's snapshot, and check only the locked tables' own rows of `pg_class` in the lock's round trip.

## Smaller changes

- **A relayed read that was studied** and refused only for its tables runs no code of the database's own, so its session stays served. That was for Redmine's 7.7 rechecks a page.
- **A duplicate key or a conflict** no longer forces a vetting. Those were Spirit's 0.23 a page.
- **A fill plans its bearings once.** In the log, both took 1.15 ms and now 0.9.
- **One session renews a lapsed vetting,** and its likes wait. Among 400 clients a hit had cost 41 µs in one run and 285 or 382 in others, probably since all who came during a slow vetting were vetted too.
- **The follower takes a round every 50 ms,** and not 10, while hits wait.
- **A session is relaying or served** (`local/standing.rs`), and has 20 fields where it had 41. What judges statements by their words became the crate `scan`.

## What it gave

These are single runs of `replay`, after 15 s of warming: PostgreSQL's CPU saved, and the median wait over straight. No answer was wrong. No release build was made of the final code,
so its column is of a lightly optimised one, from before the rounds of 50 ms.

| app | before (release; one or two runs) | the account, with the wrong lock (release) | with warming and the right lock |
| --- | --- | --- | --- |
| Lobsters | 99%, 0.26 | 99%, 0.23 | not run |
| Prisma | 79 and 89%, 1.09 and 0.47 | 90%, 0.45 | not run |
| Spirit | 81 and 85%, 0.46 and 0.25 | 79%, 0.33 | 85%, 0.35 |
| Gitea | −7%, 0.78 | −38%, 1.11 | 67%, 0.67 |
| Redmine | −24 and −13%, 2.8 and 2.3 | −11%, 2.8 | not run |
| SQLAlchemy | −366 and −292%, 15 and 11 | −46%, 2.4, and −78%, 4.1 beside tests | −43%, 2.45 |

SQLAlchemy's caches rest, and PostgreSQL's log then has the app's own statements and no others. Why those cost 43% more than straight is not known. The hop on shared cores is the likely cause, but PgBouncer was not run beside it.
Gitea and Redmine were still warming when they were timed. Gitea's fourth pass had 5,097 hits in 5,104 reads.

| PostgreSQL's ms for a page, two runs | straight | before | after |
| --- | --- | --- | --- |
| Django, kept connection | 1.34, 1.29 | about 0 | 0.54, 0.23 |
| Django, a connection for each page | 12.0, 12.4 | 11.0, 11.9 (straight 10.8, 12.2) | 11.6, 11.0 |
| Django, `ATOMIC_REQUESTS` | 1.45, 1.04 | 1.54, 1.97 (1.03, 1.10) | 1.64, 1.20, all relayed |
| SQLAlchemy | 0.68, 0.63 | 2.30, 2.71 (0.77, 0.58) | 0.79, 1.06, all relayed |

The aim of at most 15% over straight is still missed for SQLAlchemy. A fifth of a core for following is taken off these, which makes them noisy.
Sixteen writers beside 30 caches made 7,531 updates a second against 19,084 straight, where the aim was half. That was a run of 4 s, in which they are held until the scales tip.

`gateway/src/relay` went from 11,087 lines to 9,852, but only because 1,691 moved to `scan`. Together they grew.

## What is left

[Part of this has since been done](tripwires.md).

- **The check of the catalogs is the largest cost,** at 0.9 to 1.4 ms for each barrier beside any commits. It is 25 subqueries of 5 to 160 µs, with no one to blame. The stream has no DDL, and no cheap sign of "no catalog has changed" was found:
  each catalog would need a tripwire of its own, as functions have.
- **A reply still waits until its commit is applied,** and not only until the nodes have heard of it. Marking whole tables would stall every hit of a busy one. Marking keys needs a way from a row to the keys that it changes, without applying it.
- **A copy of a small table costs PostgreSQL about 120 ms,** for three logins and five surveys on cold backends, and the market prices it at almost nothing. Gitea copies some 25 tables whose kept results already served. Share one surveyor among copies, and charge the rest.
- **A study is repeated on each node,** and again once its tables are watched. Its question about the catalogs takes 5.8 ms.
- **Hits do not take the one-pass path** of own tables. `Standing::Served` now has what such a path would need.
- **A new role or schema still ends every kept result.** Leaving plain roles out of the stamp needs the role's oid in a session's state, and would not help where a membership is granted too.
- A backfill still takes all caches out of use, and a copy starts again after a restart.
