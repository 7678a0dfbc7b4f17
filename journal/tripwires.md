# What following and warming cost a PostgreSQL

**The problem.** After [the one account](balance.md), three costs were left that no hit repays. Each barrier had PostgreSQL read its catalogs, and ten probes a second read all its functions.
Warming up cost it three to five times what the app did. And one backfill, or one new role, took every cache away.

**How we knew.** PostgreSQL logged each statement's duration during `replay`, and those were summed for each pass over the pages. Each subquery of the check was also timed alone, by its backend's CPU.
All figures are from three cores, shared by PostgreSQL, three nodes and the client, on a machine with a load of 60 to 140. The same run can differ by half, so trust the counts more than the times.

## A tripwire for all relations

The stream has no DDL, so a barrier has to find out whether a catalog has changed. We had thought that PostgreSQL forgets relations only one at a time, so that a new one trips nothing.
But it also remembers that *no* relation has some file number (`pg_filenode_relation`), and forgets that at news of any relation. Asking again then scans an index, which the backend counts.
A new table, a grant on a column, a policy and a `VACUUM` each tripped it, and an insert did not. Configurations of text search have such a cache too.

So a check (`follow/src/follower/watch.rs`) now reads no row of `pg_class`, `pg_attribute`, `pg_proc` or `pg_namespace`. It covers all that a probe does that could change an answer, so it also renews leases.
A probe is taken when a wire trips or a small catalog changes, and otherwise for a thousandth of the time.

| PostgreSQL's CPU, warm, with 35 tables of Redmine | µs |
| --- | --- |
| the old check, with the bare cut before it | 440 |
| its namesakes of tables, its watched relations' kin, and its other meanings, each alone | 114, 154, 189 |
| twelve small catalogs in one array | 134 |
| the new check, with the roles and the locks | 175 to 280 |
| a probe's scan of functions and operators, ten times a second before | 190, and 48,000 beside 40,000 functions |

| option | why not |
| --- | --- |
| A wire for roles, types, casts or enums. | PostgreSQL forgets those singly, or rebuilds them with no scan that can be counted. They are still read, so a check grows with the roles, and with the types if results are kept. |
| Tiers of checks, so that a temporary table costs no whole probe. | Each DDL now costs at most one probe, which is about what the DDL costs. The tiers were most of the old code. |
| The physical log, whose commits say whether they have news. | It needs another right, hosted servers refuse it, and it is all of the log. |
| Take a relayed result that equals an earlier one as showing nothing new. | Wrong: a row that came and went shows that its deletion has committed. |

**A wrong guess** was that the combined query was slow for its page faults. It had none.

The old check took a subtransaction's lock for a commit whose news was due, and so read everything beside any open savepoint. Locks are now judged by their holder.

**The flush.** In Spirit's pages, 141 of 203 barriers ended in a commit of ours, 1 ms after their cut, which only queued behind another writer's. Beside a writer it now waits as long as a flush takes. This was not timed alone.

## Warming

In milliseconds of PostgreSQL's time for each of Gitea's pages, which cost 7 to 9 straight. These are single runs.

| | first pass | second | fills in both |
| --- | --- | --- | --- |
| before: the app's backends, and those that ended | 38 and 22 | 24 and 7 | 1,458 |
| after | 13 and 1 | 11 and 11 | 144 |

The three changes were built together, so their gains alone are from the log of durations before them.

- **Studies, 12.5 ms a page.** Their question about the catalogs took 8 ms, nearly all for planning, once for each shape on each node. A client could replace a statement that stayed prepared in its session.
  So one connection of the follower's node now has it prepared (`kept/src/clerk.rs`), and is told the role. One for each node would take forty of PostgreSQL's hundred connections.
- **Copies, 21 ms a page.** Each small table cost three logins and a survey's plan, about 130 ms. Copies now share those sessions (`follow/src/follower/crews.rs`), and take about 45. They also enter the catalog together.
  Charging the 130 ms in the market would only have put the same copies off, and a table whose results were kept would never have got one.
- **Fills, 9 ms a page.** Nine results in ten were replaced by a native cache before they were read. While warming, no cheap result is now filled as long as native caches are growing in number.
  A limit of a tenth in two seconds let 816 of Redmine's through on a slow run, so it is a twenty-fifth. Filling only at the fifth sighting would have left small apps unserved for long.

## A backfill

One session updates 250,000 rows a second, and the follower applies 50,000. A table that has most of the backlog, and more of it as the leases end, is now *detached* (`laggards.rs`, `Copy::detach`).
It becomes a copy that has been read already: its changes go to the spool, and its caches are built again afterwards.

| beside 15 s of that | another table's reads that were served | the caches were back after |
| --- | --- | --- |
| before | 7% | 41 s |
| after | 100% | 1 s |

Giving the table up would have had PostgreSQL read all of it again. Lag alone cannot tell a flood from a burst or from the end of an outage, and a rebuild would cost those more than waiting does.

## Roles and schemas

One stamp of all roles and schemas ended every kept result. The follower now remembers what each oid and name has meant (`roster.rs`), and only a second meaning ends them.
Beside a new role every two seconds, 100% of reads were served for 83 µs of PostgreSQL's CPU each. It had been 34% for 1,203 µs, against 660 straight.

Putting a role's rights into each session's vetting would need `pg_roles`, which some sites hide. The memory is the follower's own, so a new follower has every shape studied again.

## A credit of fourteen times the cost

With cheaper barriers, the test of resting failed one time in ten. A kept result was credited 1.2 ms a hit for a query of 0.08, since it had been timed only on a cold backend, and is never timed again.
One slow sighting can now only double the last. Two cold ones can still overstate it: relaying a hit now and then would cure that.

## What it gave

`replay`, after 15 s of warming, with the data on a busy disk: PostgreSQL's CPU saved, and the median wait over straight. No answer was wrong. The builds have no profile.
The first run after lacked the patient flush, and had the limit of a tenth. The machine was busier during the second, and Gitea and Redmine were still warming when they were timed.

| app | before | after | after, on `1fac34e8` |
| --- | --- | --- | --- |
| Lobsters | 99%, 0.28 | 99%, 0.20 | 99%, 0.26 |
| Gitea | −1%, 0.62 | 95%, 0.42 | 27%, 0.91 |
| Prisma | 90%, 0.50 | 90%, 0.50 | 88%, 0.52 |
| Spirit | 85%, 0.28 | 85%, 0.48 | 79%, 0.37 |
| Redmine | −52%, 2.02 | 20%, 2.16 | −15%, 1.74 |
| SQLAlchemy | −31%, 2.38 | −39%, 2.35 | −53%, 2.25 |
| the median | 42% | 88% | 53% |

| single runs | before | after |
| --- | --- | --- |
| PostgreSQL's CPU over straight: Django's kept connection, `ATOMIC_REQUESTS`, a connection for each page; SQLAlchemy | 0.01, 0.89, 0.98; 1.30 | 0.08, 1.19, 0.94; 1.04 |
| the share of a core that it uses beside those with no pages, 100 votes a second included | 17 to 27% | 11 to 16% |
| sixteen writers beside 30 caches, over straight | 41% | 63% |
| relaying over PgBouncer's rate: TPC-B, reads by one client, by eight | 69%, 81%, 84% | 91%, 65%, 88% |

Nothing was changed in how a statement is relayed, so the last line shows the noise. The tripwire was also tried by hand on PostgreSQL 13.23 and 18.6.
The history check kept every promise for 60 s of mixed faults, with automatic caches on.

**A hit among 400 clients** cost PostgreSQL 11 or 15 µs in two runs, and 426 to 537 in six. Second by second, it used 6 to 27 ms until the last two seconds, and then about 500 and 1,400.
That fits `pgbench`'s clients hanging up during its last 1.3 s, and so being measured when the run has one more line of progress. It probably explains [the earlier spread](balance.md#smaller-changes) too.

## What is left

The first three have since been done: see [warming](foresight.md#warming) and [lingering](lingering.md).

- **Warming can start again and again.** In one run Gitea was served for a moment in two later passes, and each time went back to warming. Probably 50 fills count as growth of its few results.
  Count the native caches in that base, and tip the scales before serving, so that the first hits do not wait. Then compare the limits of a tenth and a twenty-fifth in turn, which was not done.
- **An app of cheap reads in transactions** is only relayed, and the hop alone misses the aims on these cores. Through PgBouncer, SQLAlchemy's pages waited 1.78 times as long as straight, and cost PostgreSQL 24% more.
- **Relaying takes a node 45 µs among eight clients, and 75 with one,** where PgBouncer takes 28 and 45. The relay's own code is a fifth of that, and no function has 1.5%. It is cold code, and `scripts/train` does not run it.
- **Redmine is held eight times a page,** for tables without keys. A hold takes 1.4 ms with the log in memory and over 2 on a busy disk, mostly for another writer's flush. Nothing says whether a commit that shows was asynchronous, so that wait stays.
- **A reply still waits until its commit is applied.** Marking keys needs the old values of a row, which the stream lacks, and joins would still mark whole tables.
- **Hits have no one-pass path.** One takes a node 11 µs against 9.8 on its own tables, and 1.3 against 0.66 when pipelined.
- **A cheaper lock would gain nothing.** It must raise the floor, and that takes ten times as long as the lock.
- **A copy starts again after a restart.** To go on, replay the spool between pieces, store the last key with the stream's place, keep the slot behind that place, and feed the retraced stream to the spool.
  Each such note is a new catalog, and a copy that stalls would keep PostgreSQL's log.
