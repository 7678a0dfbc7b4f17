# Going from PostgreSQL to a cache, and answering a commit

**The problem.** In front of a PostgreSQL, a page that mixed cached and uncached reads was slower than with no Tributary (g7, g8, g9, w5). After any relayed statement, the next cached read

- vetted its session again, with one statement that named every followed table;
- then waited for a barrier, which scanned PostgreSQL's catalogs and wrote every table's new commits through Raft.

Each commit's reply waited for such a barrier too. `249d4acf` is the last commit that worked so.

## What was built

| part | what it replaces |
| --- | --- |
| A batch that can run no code, such as `SELECT $1`, changes nothing. A `Parse` moves the floor of a session without `monotonic_reads` only if a cache has its shape. | a vetting and a barrier |
| A *recheck* asks for the role, schemas, settings and a snapshot. It is prepared, and sent behind a relayed query if the session has lately read a cache. | the vetting, and its round trip |
| An *announcement* says which tables have commits that are yet to be applied, as of a snapshot. One that covers the session's snapshot needs no message. | the barrier, for a read of other tables |
| A *check* reads the catalogs' rows of the followed tables, by oid. The probe runs ten times a second, and for a commit that may have been DDL. | the probe before each write |

## Figures

Single runs, in milliseconds, as median/p99. Three nodes of one thread, PostgreSQL 15, `pgbench` and the client shared three cores of a machine that was compiling, with data in memory and 11 followed tables.
The writes all go to one *busy* table. A hit took 0.15 to 0.2, and PostgreSQL alone 0.3 for a read or a write. At 10,000 a second even PostgreSQL alone had a p99 of 3.

| writes a second | | read after a relayed one: quiet table | busy table | commit: no cache | busy table | PostgreSQL's CPU for following |
| --- | --- | --- | --- | --- | --- | --- |
| 0 | before | 1.0/4.7 | 1.0/3.9 | 3.3/10 | 5.7/12 | 0% |
| | after | 0.11/0.3 | 0.13/0.3 | 1.2/3.5 | 2.4/8.6 | 0% |
| 1,000 | before | 4.5/8.5 | 4.7/13 | 4.0/5.3 | 4.7/14 | 33% |
| | after | 0.51/4.4 | 2.6/8.5 | 2.5/9.6 | 2.6/9.0 | 15% |
| 10,000 | before | 22/59 | 24/45 | 13/24 | 11/24 | 49% |
| | after | 2.3/13 | 13/27 | 7.6/24 | 8.8/27 | 37% |

The parts were not timed apart. With no writes, the read's gain is the recheck's and the snapshot's, and the commit's is the check's. The gap between a quiet and a busy table is the announcement's.

Two recorded apps were replayed once each, with the suggested caches, beside 1,000 writes a second. Their pages waited 0.51 and 0.58 times as long as with PostgreSQL alone, and saved it 84% and 89% of their CPU, with no wrong answer.
Following took 22% and 21% of a core, where the aim is under 20%. A third did not finish in the time that it was given. The earlier build was not run beside them.

## A read of a busy table

Those figures are for a read that always waits for its barrier. Relaying it is sooner if it is cheap, but costs PostgreSQL more than with no Tributary, and raises the floor again. So a run of reads is relayed only until that has taken
as long as a barrier (`relay/local/behind.rs`). The last two rows are of a less optimised build.

| after a relayed read | at 1,000 writes a second | hits | at 10,000 | hits |
| --- | --- | --- | --- | --- |
| always wait | 2.6/8.5 | 100% | 13/27 | 100% |
| relay as soon as an announcement says that the table is behind (`99d0b813`) | 1.0/5.2 | 0% | 0.9/4.5 | 0% |
| wait for a millisecond, and then relay | 3.0/7.3 | 8% | 4.1/9.9 | 0% |

The last was chosen, but only while barriers take over 4 ms, since the timer's millisecond turned out to be two. The second is fastest, but gives up every hit even where a barrier takes only a millisecond. It also left so little wait that g9's script, which needs one to compare with, gave no steady verdict.

## Options that were reasoned about, and not built

- **The session's state in the witness.** It would save a packet. But the witness runs before the commit, so it misses a `SET` under a `SET LOCAL`. It cannot be prepared, since a view may free it, and each function that it calls is one more whose revoking fails a client's read.
- **Pushing an announcement whenever the stream moves.** That costs PostgreSQL a query for each commit even if no session switches. Asking as soon as the recheck's answer is in overlaps the wait with the client's own time.
- **A statement that locks the tables, to notice DDL.** It would make an app's `NOWAIT` fail, and stall behind each migration. A check is exact without locks, since it reads in the cut's snapshot, but grows with the followed columns.
- **Releasing a commit once every node has its announcement.** Reads of that table would wait in its place, and each hit would have to look.

## What went wrong

- The announcer first connected when it was needed. Its temporary table made a schema, which makes PostgreSQL parse every session's prepared statements again. A test of a date literal noticed.
- A session that allows old answers lost its reads in an outage, since an announcement counts only under a lease. Such a session now takes barriers.
- Announcements first learned of changed columns from PostgreSQL's parsing a statement again, which costs nothing for each column. That news comes just after the commit shows, so a session that had seen the commit could get the old column.
  They now take a check. The figures above are from before that (`00069869`). At 1,000 writes a second, a read of a quiet table then took 0.78/2.0, on a less optimised build, and following 16% of a core.
- `UPDATE pg_operator` through a node counted as a plain write, and so got only a check.

**Tests.** `crates/tributary/tests/process/follow/switches.rs`. In the history check, three clients read each query upstream and at once from its cache. They catch the planted bugs `pending-tables-untold` and `snapshot-ignored`.
