# The checks of the promises

Every run of a checker since `cad0be8`, the failed ones too. [The list of promises](../docs/promises.md) has the verdicts that follow from them,
and [the history check's page](runs-to-2ae0099.md#what-has-run) has the runs before.

*History* is the [history check](../crates/check/README.md), with `--fault mixed` unless another is named, and no slack. *Outside* is an outside checker, which is not in this
repository. It overlaps kills, pauses, partitions, bad disks, splits and staged power cuts. In both, every node is its own process, with its disk in memory.

**The machine was busy.** It has 32 cores, and compilers ran throughout; *load* is its load average as a run began. A run had four of those cores, which it shared
with the compilers and often with another run. So a verdict on time (Fresh, Resident, Deadline, Resumes) or on Enough says little about a quiet machine.

## `cad0be8`, under general load

A release build, with new seeds. General load does not find the known bugs.

| tool | seed | nodes | seconds | options | load | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| outside | 27011 | 1 | 40 | `--search --faults proc,io,power` | 36 | kept |
| outside | 27031 | 3 | 50 | `--search` | 22 | kept |
| outside | 27051 | 5 | 50 | `--search` | 16 | kept |
| history | 27032 | 3 | 100 | `--migrations --joins` | 90 | kept |
| history | 27033 | 3 | 80 | `--follow --joins` | 74 | kept |
| history | 27052 | 5 | 80 | `--secure --backups --migrations` | 78 | kept |
| history | 27122 | 12 | 80 | `--migrations` | 68 | kept |
| outside | 27121 | 12 | 50 | `--search` | 49 | kept |
| history | 27012 | 1 | 30 | `--fault mixed --migrations --joins` | 47 | kept |

## `cad0be8`, under the new traps and faults

The same build. These runs are meant to fail: they show that the check now catches those bugs. The traps were still being written.

| tool | seed | nodes | seconds | options | load | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| history | 27124 | 12 | 15 | `--traps truncate,rename --fault none` | 68 | **Migrations**. Cached sums by old names |
| history | 2 | 3 | 10 | `--traps --fault isolate` | 91 | **Durable, OwnWrites, Migrations, Searches, Constraints, Minority, Converges**. All traps but `sum` caught their bugs |
| history | 1 | 3 | 10 | `--traps rename --fault none` | 76 | **Migrations**. Sums of the column that had lost its name |
| history | 1 | 3 | 20 | `--traps sum --fault none` | 75 | kept. The trap missed: one writer |
| history | 2 | 3 | 20 | `--traps constrain --fault kill --backups` | 74 | **Constraints, Backup, Heals**. Upserts missed their rows, a failed `CHECK` outlived its node, and went into backups. For Heals, see below |
| history | 0 | 8 | 10 | `--shards 2 --fault old-disks` | 67 | **Heals, Enough**. A second history, in which no write succeeded |
| history | 1 | 3 | 15 | `--traps sum --fault none --cache-memory 64MiB` | 78 | kept. The same |
| history | 1 | 3 | 15 | `--traps sum --fault none --cache-memory 16MiB` | 61 | kept. It missed again: six writers, each of its own row |
| history | 1 | 3 | 15 | `--traps sum --fault none --cache-memory 16MiB` | 51 | **Prefix**. Four writers of each row. 38 sums lacked a payment that was never touched |
| history | 2 | 3 | 15 | `--traps sum --fault none` | 46 | **Prefix**. The same |
| history | 2 | 3 | 12 | `--traps constrain --fault kill --backups` | 49 | **Constraints, Backup**. The same, but for Heals |
| history | 1 | 12 | 20 | `--shards 4 --fault old-disks` | 42 | **Heals, Enough**. The same, at the second fault |
| history | 0 | 12 | 10 | `--shards 4 --fault empty-disks` | 31 | **Heals, Enough**. It stays stopped |
| history | 0 | 3 | 10 | `--fault kill --traps migrate,truncate,rename` | 46 | **Durable, OwnWrites, Migrations, Converges**. As in `scripts/test` |
| history | 2 | 3 | 10 | `--fault kill --traps constrain` | 46 | **Constraints**. As in `scripts/test` |
| history | 1 | 3 | 10 | `--fault isolate --traps search,sum` | 46 | **Prefix, Searches, Minority, Converges**. As in `scripts/test` |

In the first run with `--backups`, one `tributary restore` failed with "the peer could not be reached". It had been started as soon as `tributary init` returned.
A node begins to serve backups a little after that, and the command asks its first question only once. The cause is from reading the code; the failure was seen once.

## The fixes, as they arrived

Debug builds. `5fa114d` was an early form of the sequencer's rebuilding. Numbers in brackets are explained below.

| server | tool | seed | nodes | seconds | options | load | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `5fa114d` | history | 0 | 8 | 50 | `--shards 2 --fault old-disks` | 82 | **Heals, Enough**. Stopped at the third fault (3). The check did not yet take the way out |
| `7f44422` | history | 27124 | 12 | 15 | `--traps truncate,rename --fault none` | 71 | kept |
| `1d67625` | history | 27037 | 3 | 100 | `--follow --joins` | 45 | kept |
| `5fa114d` | history | 1 | 8 | 100 | `--shards 2 --fault old-disks --migrations` | 45 | kept. The way out was needed once in seven faults (3) |
| `1d67625` | outside | 27013 | 1 | 40 | `--search --faults proc,io,power` | 45 | kept |
| `1d67625` | outside | 27056 | 5 | 90 | `--search` | 45 | **E3-late=6**. (1) |
| `1d67625` | outside | 27038 | 3 | 70 | `--search --rude` | 55 | **E3-late=1**. (1) |
| `bdfa94a` | history | 27014 | 1 | 40 | `--traps --joins` | 51 | kept |
| `bdfa94a` | history | 27039 | 3 | 90 | `--traps search,sum,constrain,migrate --migrations --joins` | 51 | kept |
| `bdfa94a` | history | 0 | 12 | 40 | `--shards 4 --fault empty-disks --migrations` | 46 | kept |
| `bdfa94a` | history | 1 | 12 | 60 | `--shards 4 --fault old-disks --traps search,constrain` | 60 | kept |
| `2e036d7` | history | 0 | 8 | 10 | `--fault old-disks --shards 2` | 64 | **Copy**. (4) |
| `2e036d7` | history | 27081 | 8 | 150 | `--shards 4 --fault old-disks --migrations --traps sum` | 64 | **Copy, Heals, Enough**. (4), (5). The way out was needed once (3) |
| `2e036d7` | history | 1 | 12 | 10 | `--fault old-disks --shards 4` | 76 | **Copy**. (4) |
| `2e036d7` | history | 2 | 8 | 10 | `--fault empty-disks --shards 2` | 88 | **Copy**. (4) |
| `2e036d7` | history | 0 | 8 | 10 | `--fault old-disks --shards 2` | 78 | **Copy**. (4) |
| `2e036d7` | history | 1 | 12 | 10 | `--fault old-disks --shards 4` | 76 | **Copy**. (4) |
| `2e036d7` | history | 2 | 8 | 10 | `--fault empty-disks --shards 2` | 91 | **Copy**. (4) |
| `2dcf284` | history | 27081 | 8 | 80 | `--shards 4 --fault old-disks --traps search` | 34 | **Copy**. (4) |
| `bdfa94a` | history | 0 | 8 | 10 | `--fault old-disks --shards 2` | 34 | **Errors**. (6) |
| `bdfa94a` | history | 1 | 12 | 10 | `--fault old-disks --shards 4` | 45 | **Errors**. (6) |
| `07f728d` | history | 0 | 8 | 10 | `--fault old-disks --shards 2` | 58 | kept |
| `07f728d` | history | 27040 | 3 | 60 | `--follow --joins --huge-rows 20000` | 58 | **did not finish**. (7) |
| `07f728d` | history | 27057 | 5 | 60 | `--secure --backups --traps search,sum,constrain` | 76 | **Resumes**. (9) |
| `07f728d` | history | 1 | 12 | 10 | `--fault old-disks --shards 4` | 89 | kept |
| `07f728d` | history | 27040 | 3 | 60 | `--follow --joins --huge-rows 20000` | 98 | kept. With the set-up mended |
| `07f728d` | history | 2 | 8 | 10 | `--fault empty-disks --shards 2` | 101 | **Enough**. 170 forum writes of 200 (8) |
| `07f728d` | history | 0 | 8 | 10 | `--fault old-disks --shards 2` | 106 | kept |
| `07f728d` | history | 1 | 12 | 10 | `--fault old-disks --shards 4` | 102 | kept |
| `07f728d` | history | 2 | 8 | 10 | `--fault empty-disks --shards 2` | 94 | kept |
| `07f728d` | history | 27126 | 12 | 60 | `--joins` | 86 | kept |
| `07f728d` | outside | 27125 | 12 | 50 | `--search` | 87 | **E3-late=2**. (1) |
| `07f728d` | history | 27042 | 3 | 50 | `--traps` | 97 | kept |
| `07f728d` | outside | 27041 | 3 | 50 | `--search` | 93 | kept |
| `07f728d` | history | 27016 | 1 | 20 | `--traps` | 94 | kept |
| `07f728d` | outside | 27015 | 1 | 30 | `--search --faults proc,io,power` | 94 | kept |
| `07f728d` | outside | 27058 | 5 | 50 | `--search` | 93 | kept |
| `054a197` | history | 0 | 8 | 20 | `--fault old-disks --shards 2` | 74 | kept |
| `054a197` | history | 1 | 12 | 20 | `--fault old-disks --shards 4` | 74 | kept |
| `054a197` | history | 2 | 8 | 20 | `--fault empty-disks --shards 2` | 76 | kept |
| `054a197` | history | 0 | 3 | 10 | `--fault kill --traps migrate,truncate,rename` | 77 | kept |
| `054a197` | history | 2 | 3 | 10 | `--fault kill --traps constrain` | 77 | kept |
| `054a197` | history | 1 | 3 | 10 | `--fault isolate --traps search,sum` | 79 | kept |
| `6ef0ea0` | history | 0 | 3 | 10 | `--fault kill --traps migrate,truncate,rename` | 75 | kept |
| `6ef0ea0` | outside | 27125 | 12 | 50 | `--search` | 75 | kept |
| `6ef0ea0` | history | 3 | 3 | 10 | `--fault kill --migrations` | 72 | kept |
| `abacc11` | history | 2 | 3 | 25 | `--traps migrate,truncate,rename,constrain --fault kill --backups` | 47 | kept |
| `abacc11` | history | 27034 | 3 | 200 | `--traps migrate,truncate,rename,constrain --migrations` | 32 | kept |
| `403df0d` | history | 27035 | 3 | 25 | `--traps migrate,truncate,rename,constrain,sum --fault none` | 29 | kept |
| `403df0d` | history | 27055 | 5 | 200 | `--traps migrate,truncate,rename,constrain,sum --backups` | 11 | kept |
| `7f44422` | history | 27036 | 3 | 25 | `--traps --fault isolate` | 41 | kept |
| `7f44422` | history | 0 | 3 | 10 | `--fault kill --traps migrate,truncate,rename` | 51 | kept |
| `7f44422` | history | 2 | 3 | 10 | `--fault kill --traps constrain` | 51 | kept |
| `7f44422` | history | 1 | 3 | 10 | `--fault isolate --traps search,sum` | 60 | kept |
| `7f44422` | history | 0 | 3 | 10 | `--fault kill --traps migrate,truncate,rename` | 56 | kept |
| `7f44422` | history | 2 | 3 | 10 | `--fault kill --traps constrain` | 56 | kept |
| `7f44422` | history | 1 | 3 | 10 | `--fault isolate --traps search,sum` | 53 | kept |
| `7f44422` | history | 27123 | 12 | 150 | `--traps` | 44 | **Heals, Enough**. No rename committed in 120 s (2) |

1. **`TRUNCATE` in a transaction, and that transaction's commit, outlived `statement_timeout`,** by up to 6.5 s. The fix for a `TRUNCATE` that erased later writes had made it a
   migration, which has no timeout. A script showed it without any load, and not at `cad0be8`. `48d0898` fixed it.
2. **A migration can starve under others' DDL, while it holds its locks.** On twelve nodes with too few cores, renames starved at `cad0be8` too. But there 60 truncations and 121 of 212 writes to their
   table committed, and at `7f44422`, in a shorter run, 2 and 3 of 24. No answer was wrong. The likely cause is that a migration's commit starts again after any other DDL.
3. **Old disks under the sequencer can end in "two histories" although every node runs.** The likely cause is that a leader which is cut off keeps an uncommitted change of the catalog, and commits it once it leads
   again. The cluster then stops and names the way out. Each time that the check took it, no write was lost.
4. **A `COPY` was answered before it had committed,** so the driver reported success for rows that were then refused. It came with `5d43cd5`, needed no fault, and `07f728d` fixed it.
5. **The fault was wrong.** A replica moved to a chosen node while the fault ran, so two disks of one shard went back, and the shard rightly stopped. The fault now asks again before it swaps disks.
6. The checker was newer than the server, and sent a setting that did not exist yet.
7. **The set-up was wrong.** It demanded a plan from a cache just after its bulk loads, when the caches may be behind and say so. It now waits for them.
8. Three clusters shared four cores. The tests of these faults now run for 20 s and not 10, with the same demands.
9. **Not explained for certain.** One shard took 5.9 s to acknowledge a write after two nodes were killed, and the rest 1.7 s. Three clusters shared four cores, and most writes to *every* shard outlasted their timeout of 0.5 s, so overload is the likely cause.

## `77fb940`, with the fixes merged

A release build, with new seeds, by a checker who had written none of the code or of the check. Each run had eight cores, three ran at once, and the full test suite
shared those cores for most of the time, so verdicts on time are weak. No run was repeated. 23 of the 24 kept every promise.

| tool | seed | nodes | seconds | options | faults | load | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| outside | 28051 | 5 | 90 | `--search` | 69 | 30 | kept |
| history | 28031 | 3 | 120 | `--traps` | 12 | 30 | kept |
| history | 28121 | 12 | 120 | `--traps` | 9 | 30 | kept |
| history | 28081 | 8 | 100 | `--shards 2 --fault old-disks --migrations` | 9 | 58 | kept |
| history | 28032 | 3 | 100 | `--migrations --joins --backups --secure` | 10 | 67 | kept |
| history | 28122 | 12 | 80 | `--shards 4 --fault old-disks --traps search,constrain` | 9 | 104 | kept |
| history | 28052 | 5 | 120 | `--traps --migrations --joins --backups --secure` | 12 | 97 | kept |
| outside | 28123 | 12 | 80 | `--search` | 33 | 65 | kept |
| history | 28033 | 3 | 100 | `--follow --joins` | 7 | 76 | **Order**. (10) |
| history | 28124 | 12 | 70 | `--shards 4 --fault empty-disks --migrations` | 8 | 128 | kept |
| history | 28082 | 8 | 70 | `--shards 2 --fault empty-disks --traps search,sum,constrain` | 8 | 125 | kept |
| history | 28011 | 1 | 60 | `--traps --migrations --joins` | 8 | 113 | kept |
| history | 28125 | 12 | 100 | `--migrations --joins --backups --secure` | 3 | 81 | kept |
| outside | 28053 | 5 | 80 | `--search --loads bank,uniq,trunc,mig,ddl,evict,seq,copyout,twin,backup` | 58 | 70 | kept |
| outside | 28034 | 3 | 80 | `--search --rude` | 64 | 65 | kept |
| outside | 28012 | 1 | 60 | `--search --faults proc,io,power` | 22 | 79 | kept |
| history | 28401 | 40 | 60 | `--joins` | 5 | 68 | kept |
| history | 28054 | 5 | 90 | `--follow --joins` | 8 | 63 | kept |
| history | 28035 | 3 | 90 | `--follow --joins --shards 1` | 8 | 60 | kept |
| history | 28037 | 3 | 70 | `--traps --migrations --joins` | 7 | 70 | kept |
| history | 28055 | 5 | 60 | `--traps` | 5 | 59 | kept |
| outside | 28036 | 3 | 60 | `--search --slow-sync 5` | 43 | 40 | kept |
| outside | 28056 | 5 | 60 | `--search --mode stutter` | 9 | 38 | kept |
| outside | 28126 | 12 | 60 | `--search --rude` | 39 | 36 | kept |

10. **A read of PostgreSQL and a cached read each showed a write that the other lacked.** Writes A and B both went straight to PostgreSQL. A took 15 ms, and B began and ended within that. A read sent straight
    to PostgreSQL then showed B and not A. 16 and 29 ms later, the caches of two nodes showed A and not B. Without that one read of PostgreSQL the history keeps every promise, so the reads through the nodes agreed with each other.
    The likely cause is that A came first in PostgreSQL's log, but was the later to become visible there; the caches go by the log, as a standby does. The log itself was not examined. Nothing was lost, and no session went back. It is F9 in the list.
    A script that holds the first commit back on purpose has since shown the same at `77fb940` and at `cad0be8`. It is [now fixed](bugs/x21-caches-ordered-commits-otherwise.md).

No run with old or empty disks needed `--accept-data-loss`.

## `0daaf10`

A release build of `0daaf10`. The set-up was the same.

| tool | seed | nodes | seconds | options | load | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| history | 29081 | 8 | 80 | `--shards 2 --fault old-disks --migrations` | 43 | kept |
| outside | 29121 | 12 | 70 | `--search` | 43 | kept |
| history | 29031 | 3 | 80 | `--traps --migrations --joins` | 43 | kept |
| outside | 29051 | 5 | 70 | `--search` | 35 | kept |
| history | 29122 | 12 | 70 | `--shards 4 --fault empty-disks --traps search,constrain` | 32 | kept |
| history | 29033 | 3 | 60 | `--follow --joins` | 31 | kept |

## `99372e3`, after the last fix

A release build, with new seeds, by another checker who had written none of the code. Three runs at once shared sixteen cores, beside the full test suite.
No run was repeated. All 12 kept every promise.

| tool | seed | nodes | seconds | options | load | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| history | 30051 | 5 | 60 | `--fault restart-all --migrations --joins` | 78 | kept |
| history | 30081 | 8 | 60 | `--shards 2 --fault old-disks --migrations` | 78 | kept |
| history | 30031 | 3 | 60 | `--follow --joins` | 78 | kept |
| outside | 30052 | 5 | 60 | `--search` | 50 | kept |
| outside | 30121 | 12 | 60 | `--search` | 47 | kept |
| history | 30122 | 12 | 60 | `--traps` | 67 | kept |
| history | 30033 | 3 | 60 | `--traps --migrations --joins` | 99 | kept |
| history | 30011 | 1 | 60 | `--traps --migrations --joins` | 108 | kept |
| outside | 30032 | 3 | 60 | `--search --faults proc,io,power` | 115 | kept |
| outside | 30012 | 1 | 60 | `--search --faults proc,io,power` | 91 | kept |
| history | 30082 | 8 | 60 | `--shards 2 --fault old-disks --traps search,sum,constrain` | 82 | kept |
| history | 30053 | 5 | 60 | `--traps --migrations --joins --backups --secure` | 59 | kept |

The outside runs staged 17 power cuts. The two `old-disks` runs swapped disks 14 times, and never needed `--accept-data-loss`.
In 30053 two backups ended with an error while nodes were being restarted, which the check allows.

The last two fixes were also attacked by hand.

- **`8fd8018` holds, but its siblings give a wrong answer.** Of 392 queries over equal values that print differently (`1.0` and `1.00`, `0` and `-0`, `1 day` and `24 hours`), 166 contradicted themselves
  at `cad0be8`, and 91 do now. None of those is a `DISTINCT ON` of another column, which is what was fixed. A `WITH` query that is named twice still differs between its copies if it has `GROUP BY`, `DISTINCT`,
  `DISTINCT ON` or `max` of such a value. With `b` as `SELECT DISTINCT v FROM o`, one statement counts one row in `b`, and also one where `v::text = '1.00'` and one where it is not.
  The likely causes are that such a filter moves below the grouping, and that a group shows the value which it meets first. It breaks Q1, and is not fixed.
- **`99372e3`:** reading found no flaw in its rule; its case was not staged on running nodes. Three nodes' directories of `cad0be8` open, with all their rows.
  Those of `0daaf10` do not, as the record of the doubt has a new field: each node stops, and the one whose log was read said `corrupt data: sequencer record`.

## The bugs' original scripts

These were run on release builds, and not by a checker. All 49 of the worst passed on `1b5395d`. On `0daaf10`, 83 of 85 passed. The other two, on separate clusters, got `40003` within 0.1 s of each other,
just after a neighbour had deleted gigabytes on the shared disk. That was most likely a stall of the disk. Each then passed three times of three without that neighbour.

## `0230988`

A release build, with new seeds, by a checker who had written none of the server. Each run had four cores, shared with compilers and often with one or two other clusters,
so verdicts on time are weak. No run was repeated. All 16 kept every promise that they judge. They do not make the requests behind the known issues.

| tool | seed | nodes | seconds | options | load | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| history | 31031 | 3 | 70 | `--traps --migrations --joins` | 29 | kept |
| outside | 31051 | 5 | 60 | `--search` | 94 | kept |
| history | 31121 | 12 | 70 | `--traps` | 101 | kept |
| history | 31032 | 3 | 70 | `--follow --joins` | 62 | kept |
| history | 31081 | 8 | 50 | `--shards 2 --fault old-disks --migrations` | 36 | kept |
| outside | 31011 | 1 | 40 | `--search --faults proc,io,power` | 36 | kept |
| history | 31052 | 5 | 70 | `--traps --migrations --joins --backups --secure` | 28 | kept |
| outside | 31122 | 12 | 60 | `--search` | 34 | kept |
| history | 31123 | 12 | 50 | `--shards 4 --fault empty-disks --traps search,constrain` | 65 | kept |
| history | 31012 | 1 | 40 | `--traps --migrations --joins` | 58 | kept |
| outside | 31033 | 3 | 60 | `--search --rude` | 48 | kept |
| history | 31053 | 5 | 60 | `--follow --joins` | 45 | kept |
| history | 31124 | 12 | 50 | `--shards 4 --fault old-disks --traps search,sum` | 67 | kept |
| outside | 31054 | 5 | 60 | `--search --loads bank,uniq,trunc,mig,ddl,evict,seq,copyout,twin,backup` | 74 | kept |
| history | 31055 | 5 | 60 | `--fault storm --migrations --backups` | 47 | kept |
| outside | 31034 | 3 | 50 | `--search --slow-sync 5` | 39 | kept |

### Foreign keys, and fewer excuses for a backup

The check then learnt [foreign keys](../crates/check/README.md#foreign-keys), before its author had seen how they are enforced. It also stopped excusing a backup just because it began in a fault, or met two harmed nodes.
`0230988` enforces no foreign key, so its first run here had to fail; with `--follow`, PostgreSQL enforces them. `12b266f` is an early form of `13920f4`. It and `77d2f86` are debug builds.
In the build that was broken on purpose, a new child still needs its parent, but does not tell the parent's shard, so only a race leaves an orphan. The ten seconds of the fault test found one.

| server | tool | seed | nodes | seconds | options | load | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `0230988` | history | 31101 | 3 | 15 | `--foreign-keys --fault kill` | 36 | **ForeignKeys** |
| `0230988` | history | 31102 | 3 | 40 | `--foreign-keys --follow` | 40 | kept |
| `0230988` | history | 31103 | 3 | 50 | `--fault kill --backups` | 28 | kept |
| `0230988` | history | 1 | 3 | 10 | `--follow --fault kill --foreign-keys` | 30 | kept |
| `0230988` | history | 0 | 3 | 10 | `--fault kill --backups` | 38 | kept |
| `0230988` | history | 31104 | 5 | 90 | `--backups` | 38 | kept |
| `0230988` | history | 31105 | 3 | 60 | `--backups --fault storm` | 67 | kept |
| `12b266f` | history | 31301 | 3 | 20 | `--foreign-keys --fault none` | 59 | kept |
| `12b266f` | history | 31302 | 3 | 60 | `--foreign-keys` | 56 | kept |
| `0230988` | history | 31106 | 3 | 90 | `--backups` | 58 | kept |
| `12b266f` | history | 31303 | 3 | 60 | `--foreign-keys --fault kill` | 63 | kept |
| `12b266f` | history | 31304 | 3 | 60 | `--foreign-keys --fault isolate` | 56 | kept |
| `12b266f` | history | 31305 | 5 | 70 | `--foreign-keys --fault storm --backups` | 53 | kept |
| `12b266f` | history | 31306 | 3 | 50 | `--foreign-keys --fault split-kill --migrations` | 85 | kept |
| `12b266f` | history | 31307 | 12 | 50 | `--foreign-keys` | 82 | kept |
| `12b266f` | history | 31308 | 1 | 30 | `--foreign-keys` | 89 | kept |
| `12b266f` | history | 31309 | 5 | 60 | `--foreign-keys --traps` | 80 | kept |
| `12b266f` | history | 2 | 3 | 10 | `--fault kill --foreign-keys` | 70 | kept |
| `12b266f` | history | 1 | 3 | 10 | `--fault isolate --foreign-keys` | 61 | kept |
| `77d2f86`, broken on purpose | history | 2 | 3 | 10 | `--fault kill --foreign-keys` | 64 | **ForeignKeys** |
| `77d2f86` | history | 2 | 3 | 10 | `--fault kill --foreign-keys` | 63 | kept |
| `77d2f86` | history | 1 | 3 | 10 | `--fault isolate --foreign-keys` | 61 | kept |
| `77d2f86` | history | 31310 | 3 | 60 | `--foreign-keys --traps` | 56 | kept |
| `77d2f86` | outside | 31311 | 5 | 40 | `--search` | 80 | kept |

One backup failed, with an excuse, in each of 31104, 31105, 31106 and 31305. The first could not reach the sequencer, and the next two had lost every snapshot of a shard.

### Aimed by hand at `0230988`

- **Transactions under partitions: nothing found.** 23 kinds of open transaction (row and table locks, searches, unique keys, migrations) each met a conflicting write while their node was cut off,
  either way, or paused. All got `40001`. Nine kinds that lock no table were also run without the conflict, and committed. Then 15 clients read and appended to lists through about 30 partitions in 60 s:
  5,716 `SERIALIZABLE` commits on 3 and 5 nodes, and 5,430 at `REPEATABLE READ`, had no cycle, and no append was lost or undone wrongly. `READ COMMITTED` had a cycle, as it may, which shows that one would be seen.
- **Restores.** One was finished after it and all its nodes had been killed, and another outlasted a dead node. Rows of 60 MB came back whole. But one that is killed late, or is followed by DDL, cannot be run again,
  and a file whose checksums are right is restored whatever it holds.
- **Imports.** Six, under 39 kills and pauses of other nodes, were exact. One that is run again after only its tables were dropped loses the defaults of its `serial` columns.
- **Following.** TLS on both sides carried 30 MB each way unchanged. But on a secure node a cancel ends the *next* statement; in SJIS, or with backslash escapes, a write can hide in what the relay takes for a string,
  and is then not waited for; the relay's own question can abort a client's transaction; and `verify-ca` and self-signed certificates are refused.
- **Not explained.** On an idle node, a lone `INSERT … SELECT` from `generate_series` that computes for over five seconds got `40001` ("the epoch is older than the shards remember")
  in about half of the tries, nearly always just after another large write. Nobody else was writing.

## `a4fef8f`, with the next fixes merged

A release build, with new seeds, by another checker who had written none of the server. Three runs at a time shared twelve cores of a busy machine, so verdicts on time are weak.
The runs were short: those of the history check had at most seven faults each. Of 37 runs, 36 kept every promise that they judge. The other failed by a mistake of the outside checker, which is explained below.

| tool | seed | nodes | seconds | options | load | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| history | 41032 | 3 | 50 | `--follow --joins --foreign-keys --huge-rows 50000` | 58 | kept |
| outside | 41051 | 5 | 50 | `--search` | 58 | kept |
| history | 41031 | 3 | 50 | `--foreign-keys --traps --migrations --joins` | 58 | kept |
| history | 41033 | 3 | 40 | `--traps sum --joins --cache-memory 512KiB --ballast 5000` | 55 | kept |
| history | 41121 | 12 | 50 | `--traps --foreign-keys` | 55 | kept |
| history | 41052 | 5 | 50 | `--fault storm --foreign-keys --migrations --backups` | 56 | kept |
| history | 41011 | 1 | 25 | `--traps --migrations --joins --foreign-keys` | 49 | kept |
| outside | 41012 | 1 | 30 | `--search --faults proc,io,power` | 49 | kept |
| history | 41081 | 8 | 40 | `--shards 2 --fault old-disks --migrations --foreign-keys` | 50 | kept |
| history | 41053 | 5 | 35 | `--fault replace --foreign-keys --traps search,sum` | 50 | kept |
| history | 41054 | 5 | 35 | `--fault lost-shard --foreign-keys --joins` | 60 | kept |
| outside | 41122 | 12 | 40 | `--search` | 65 | kept |
| history | 41055 | 5 | 50 | `--follow --joins --fault storm` | 65 | kept |
| history | 41034 | 3 | 35 | `--fault split-kill --foreign-keys --migrations --traps sum` | 62 | kept |
| history | 41123 | 12 | 35 | `--shards 4 --fault empty-disks --traps search,constrain` | 62 | kept |
| outside | 41035 | 3 | 40 | `--search --rude` | 64 | kept |
| history | 41057 | 5 | 35 | `--fault stutter --traps sum,search --joins --cache-memory 16MiB` | 68 | kept |
| outside | 41056 | 5 | 40 | `--search --loads bank,uniq,trunc,mig,ddl,evict,seq,copyout,twin,backup,copyin,bulk --bulk-mb 20 --bulk-pause 1000` | 65 | **O8-bank, E3-code-42P01**. See below |
| outside | 41059 | 5 | 35 | `--search --mode stutter` | 71 | kept |
| history | 41058 | 5 | 45 | `--secure --backups --foreign-keys --migrations` | 70 | kept |
| history | 41036 | 3 | 35 | `--follow --joins --fault none --shards 1` | 65 | kept |
| outside | 41037 | 3 | 35 | `--search --slow-sync 5` | 62 | kept |
| history | 41038 | 3 | 30 | `--fault isolate --foreign-keys --traps` | 57 | kept |
| outside | 41060 | 5 | 30 | `--search --mode lost` | 56 | kept |
| history | 41039 | 3 | 30 | `--fault old-disk-lagging --foreign-keys --joins` | 47 | kept |
| history | 41061 | 5 | 30 | `--fault split --foreign-keys --traps sum --joins` | 46 | kept |
| history | 41124 | 12 | 40 | `--follow --joins --huge-rows 50000` | 52 | kept |
| outside | 41040 | 3 | 30 | `--search --mode resume` | 44 | kept |
| history | 41125 | 12 | 45 | `--fault storm --joins --traps sum,search --foreign-keys` | 49 | kept |
| history | 41062 | 5 | 45 | `--fault stay-down --foreign-keys --joins --cache-memory 512KiB` | 49 | kept |
| outside | 41056 | 5 | 40 | `--search --loads bank,uniq,trunc,mig,ddl,evict,seq,copyout,twin,backup,copyin,bulk --bulk-mb 20 --bulk-pause 1000` | 49 | kept. With the set-up mended |
| history | 41041 | 3 | 40 | `--follow --joins --fault kill --foreign-keys` | 79 | kept |
| history | 41063 | 5 | 30 | `--fault restart-all --foreign-keys --backups` | 69 | kept |
| history | 41042 | 3 | 20 | `--rush --joins --fault pause` | 52 | kept |
| history | 41043 | 3 | 30 | `--follow --joins --fault drop-slot` | 52 | kept |
| outside | 41064 | 5 | 45 | `--search --faults topo,power,proc` | 55 | kept |
| history | 41065 | 5 | 30 | `--fault one-way --foreign-keys --traps` | 80 | kept |

**Seed 41056.** The first backup, once restored, had no table `acct`. The checker starts its loads in a random order, and had begun its backups before it made that table.
The backup's file was written from 2.00 to 2.06 s, and the `CREATE TABLE` was sent at 1.99 s and acknowledged at 2.48 s, so the backup was right to lack it. The other three backups of that run were right.
A copy of the checker that begins its backups after all other set-up, and judges as before, then ran that seed once. Nobody else had reviewed that change when it ran.

Four of nine backups failed in 41052 (storms), and four of six in 41063 (all nodes killed), each with an excuse that the check allows. Freshness was at most 22 ms at p99, and 75 ms in front of a PostgreSQL.
Writes resumed within 0.95 s of the loss of a node, and within 1.45 s in front of a PostgreSQL. No run had over 12 nodes to begin with, or aimed at very large writes to the cluster's own tables, or at writes at full speed.

## `de358ba`, after the last fix

A release build, with new seeds, by a third checker who had written none of the server. **All 21 runs kept every promise that they judge**, and none was repeated.
Up to six ran at a time, on 16 cores and later on all 32, so verdicts on time are weak. The run on 40 nodes had no other run beside it.
The outside checker was the unmended one, so it ran without its backups, which are all that the mending touches.

| tool | seed | nodes | seconds | options | load | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| history | 42032 | 3 | 30 | `--follow --joins --fault huge-write` | 18 | kept |
| history | 42051 | 5 | 50 | `--fault kill --traps sum --joins --cache-memory 512KiB --ballast 5000` | 18 | kept |
| history | 42121 | 12 | 50 | `--traps --foreign-keys` | 18 | kept |
| history | 42031 | 3 | 50 | `--foreign-keys --traps --migrations --joins` | 18 | kept |
| outside | 42055 | 5 | 45 | `--search` | 22 | kept |
| history | 42011 | 1 | 25 | `--traps --migrations --joins --foreign-keys` | 60 | kept |
| history | 42033 | 3 | 45 | `--fault kill --foreign-keys --traps --migrations` | 61 | kept |
| history | 42052 | 5 | 45 | `--fault storm --foreign-keys --migrations --backups` | 59 | kept |
| outside | 42012 | 1 | 30 | `--search --faults proc,io,power` | 59 | kept |
| history | 42122 | 12 | 40 | `--fault kill --joins --cache-memory 512KiB` | 59 | kept |
| history | 42053 | 5 | 45 | `--follow --joins --foreign-keys --fault storm` | 58 | kept |
| outside | 42034 | 3 | 35 | `--search --slow-sync 5 --faults power,proc` | 60 | kept |
| history | 42054 | 5 | 30 | `--follow --joins --fault huge-write --huge-rows 200000` | 59 | kept |
| history | 42036 | 3 | 40 | `--follow --joins --foreign-keys --fault kill` | 56 | kept |
| history | 42035 | 3 | 50 | `--fault kill --foreign-keys --joins --cache-memory 512KiB` | 56 | kept |
| history | 42056 | 5 | 45 | `--fault stay-down --traps sum --joins --cache-memory 512KiB` | 56 | kept |
| outside | 42123 | 12 | 35 | `--search` | 68 | kept |
| history | 42057 | 5 | 50 | `--fault kill --foreign-keys` | 53 | kept |
| outside | 42058 | 5 | 45 | `--search --faults proc,power --flags --cache-memory=512KiB` | 49 | kept |
| history | 42124 | 12 | 40 | `--fault storm --joins --traps sum,search --foreign-keys --cache-memory 512KiB` | 45 | kept |
| history | 42401 | 40 | 60 | `--joins` | 32 | kept |

Five kills were aimed at the sequencer's leader (42035 twice, 42051, 42057, 42122), and the outside checker staged 16 power cuts. In front of a PostgreSQL, one transaction changed a million rows (42032), and four changed 200,000 each (42054).
Freshness was at most 24 ms at p99, and 71 ms in front of a PostgreSQL. Writes resumed within 1.23 s of the loss of a node, and within 1.43 s in front of a PostgreSQL.
One of nine backups failed in 42052 (storms), with an excuse that the check allows: every snapshot of a shard was out of reach.

The runs were short. None used `--secure`, `old-disks` or `empty-disks`, made the requests behind the known issues, or aimed at very large writes to the cluster's own tables, or at writes at full speed.

## `013fdd2`, after one more fix

One fix to the binder came after the check above. A release build of it had one batch of six runs, side by side on 24 cores, with new seeds, by a fourth checker who had written none of the server.
**All six kept every promise that they judge**, and none was repeated.

| tool | seed | nodes | seconds | options | load | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| history | 43031 | 3 | 35 | `--secure --joins` | 19 | kept |
| history | 43051 | 5 | 35 | `--fault old-disks --foreign-keys --joins` | 19 | kept |
| history | 43052 | 5 | 35 | `--fault empty-disks --foreign-keys --joins` | 19 | kept |
| history | 43053 | 5 | 35 | `--traps --foreign-keys --migrations` | 19 | kept |
| history | 43032 | 3 | 35 | `--follow --joins --foreign-keys` | 19 | kept |
| history | 43033 | 3 | 35 | `--traps --foreign-keys --joins` | 19 | kept |

Freshness was at most 18 ms at p99, and 45 ms in front of a PostgreSQL. Writes resumed within 0.71 s of the loss of a node, and within 1.46 s in front of a PostgreSQL.
The runs were short, with three to eight faults each. None tried a write on a cut-off minority or took backups, and the outside checker did not run.

The fix itself was read, and tried with 14 statements on one node, with no PostgreSQL beside it: quoted and mixed-case names, casts to `regclass` and `text`, `lastval`, a sequence that two tables share,
and a prepared statement before and after `ALTER SEQUENCE … OWNED BY`. The ten whose subquery would overtake a use of the same sequence were refused, and the other four were answered rightly.

## `7cc4fff`

A release build, with new seeds, by a fifth checker who had written none of the server. **All 23 runs kept every promise that they judge**, and none was repeated.
Three ran at a time on eight cores, beside compilers and the scripts below, so verdicts on time are weak. The outside checker was mended as before: it begins its backups after all other set-up.

| tool | seed | nodes | seconds | options | load | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| history | 44001 | 3 | 50 | `--foreign-keys --traps --migrations --joins` | 44 | kept |
| outside | 44002 | 5 | 45 | `--search` | 44 | kept |
| history | 44003 | 3 | 45 | `--follow --joins --foreign-keys` | 44 | kept |
| history | 44004 | 12 | 45 | `--traps --foreign-keys` | 74 | kept |
| outside | 44005 | 1 | 30 | `--search --faults proc,io,power` | 74 | kept |
| history | 44006 | 1 | 25 | `--traps --migrations --joins --foreign-keys` | 80 | kept |
| history | 44007 | 5 | 45 | `--fault storm --foreign-keys --migrations --backups` | 94 | kept |
| outside | 44008 | 5 | 40 | `--search --loads bank,uniq,trunc,mig,ddl,evict,seq,copyout,twin,backup,copyin,bulk --bulk-mb 20 --bulk-pause 1000` | 106 | kept |
| history | 44009 | 8 | 40 | `--shards 2 --fault old-disks --migrations --foreign-keys` | 106 | kept |
| history | 44010 | 5 | 45 | `--follow --joins --fault storm` | 100 | kept |
| outside | 44011 | 12 | 40 | `--search` | 83 | kept |
| history | 44012 | 3 | 35 | `--fault isolate --foreign-keys --traps` | 80 | kept |
| history | 44013 | 5 | 40 | `--secure --backups --foreign-keys --migrations` | 81 | kept |
| outside | 44014 | 3 | 40 | `--search --rude` | 88 | kept |
| history | 44015 | 5 | 35 | `--fault lost-shard --foreign-keys --joins --migrations` | 79 | kept |
| history | 44016 | 12 | 35 | `--shards 4 --fault empty-disks --traps search,constrain` | 70 | kept |
| history | 44017 | 5 | 40 | `--fault kill --traps sum --joins --cache-memory 512KiB --ballast 5000` | 68 | kept |
| outside | 44018 | 3 | 35 | `--search --slow-sync 5 --faults power,proc,disk` | 77 | kept |
| history | 44019 | 3 | 30 | `--follow --joins --fault cut-postgres` | 96 | kept |
| history | 44020 | 3 | 35 | `--fault split-kill --foreign-keys --migrations --traps sum` | 95 | kept |
| history | 44021 | 5 | 30 | `--fault stutter --traps sum,search --joins --foreign-keys` | 95 | kept |
| history | 44022 | 3 | 30 | `--fault corrupt --foreign-keys --joins` | 101 | kept |
| history | 44023 | 40 | 60 | `--joins` | 142 | kept |

Freshness was at most 57 ms at p99, or 128 ms in the runs in front of a PostgreSQL. Writes resumed within 1.98 s of the loss of a node (44004), which is close to the 2 s allowed.
The outside checker staged 8 power cuts. One of its four backups failed, with every snapshot of a shard out of reach, which it allows. The history check's 26 all succeeded.

### Aimed by hand at `7cc4fff`

These found three bugs that the runs above did not. The *racers* are eight clients that make about 40 kinds of random write, at every level and with savepoints, on tables with composite, deferred and
self-referring foreign keys, and keys to a `UNIQUE`. Others move money between rows whose keys cascade, and look for orphans. Nodes are cut off, paused and killed.

| script | seed | nodes | what | verdict |
| --- | --- | --- | --- | --- |
| racers | 44201 | 3 | 50 s | **An orphan**, in 11 reads. [Fixed](bugs/z2-a-repeated-commit-left-an-orphan.md) |
| racers | 44202 | 3 | 80 s, while keys are added and dropped, and tables altered | **`0A000`** for a simple query, once. [Now `40001`](bugs/z3-an-unprepared-statement-was-told-of-a-cached-plan.md) |
| racers | 44203 | 5 | the same, 100 s | **`0A000`**, twice. The same |
| pairs | 443000 | 1 | 6,750 transactions stay open while another commits, and half are held against both serial orders in PostgreSQL | kept |
| pairs | 444000 | 1 | 20,051 more, on fewer keys | **An orphan**, once. The same bug |
| a lost shard | | 7 | `TRUNCATE` just after a shard has lost its majority | **Other shards' writes waited 3.6 s.** [Fixed](bugs/z1-a-lost-shard-stopped-the-others.md) |
| random DDL | 44100 | 1 | 7,219 statements and transactions with foreign keys, against PostgreSQL, with 24 restores or imports between them | one difference: a `serial`'s next value, which may skip |
| imports | 44400 | 3 | 23 whose own node was cut off, paused or killed, or that were killed themselves | the 14 that succeeded were exact; after each of the others, the next began cleanly once its tables were dropped |
| large writes | 44501 | 4 | 62 of thousands of keys, under 21 faults; 16,839 cached reads against uncached ones of the same snapshot | kept |

## `e1dfe1e`, with those three fixes

A release build, checked by the author of the fixes. **All 23 runs kept every promise that they judge**, and none was repeated. Two ran at a time, and the run on 40 nodes alone.

| tool | seed | nodes | seconds | options | load | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| history | 44601 | 3 | 50 | `--foreign-keys --traps --migrations --joins` | 91 | kept |
| outside | 44602 | 5 | 45 | `--search` | 91 | kept |
| history | 44603 | 3 | 45 | `--follow --joins --foreign-keys` | 108 | kept |
| history | 44604 | 12 | 45 | `--traps --foreign-keys` | 110 | kept |
| outside | 44605 | 1 | 30 | `--search --faults proc,io,power` | 186 | kept |
| history | 44606 | 1 | 25 | `--traps --migrations --joins --foreign-keys` | 181 | kept |
| history | 44607 | 5 | 45 | `--fault storm --foreign-keys --migrations --backups` | 160 | kept |
| outside | 44608 | 5 | 40 | `--search --loads bank,uniq,trunc,mig,ddl,evict,seq,copyout,twin,backup,copyin,bulk --bulk-mb 20 --bulk-pause 1000` | 163 | kept |
| history | 44609 | 8 | 40 | `--shards 2 --fault old-disks --migrations --foreign-keys` | 160 | kept |
| history | 44610 | 5 | 45 | `--follow --joins --fault storm` | 159 | kept |
| outside | 44611 | 12 | 40 | `--search` | 136 | kept |
| history | 44612 | 3 | 35 | `--fault isolate --foreign-keys --traps` | 169 | kept |
| history | 44613 | 5 | 40 | `--secure --backups --foreign-keys --migrations` | 178 | kept |
| outside | 44614 | 3 | 40 | `--search --rude` | 166 | kept |
| history | 44615 | 5 | 35 | `--fault lost-shard --foreign-keys --joins --migrations` | 205 | kept |
| history | 44616 | 12 | 35 | `--shards 4 --fault empty-disks --traps search,constrain` | 207 | kept |
| history | 44617 | 5 | 40 | `--fault kill --traps sum --joins --cache-memory 512KiB --ballast 5000` | 212 | kept |
| outside | 44618 | 3 | 35 | `--search --slow-sync 5 --faults power,proc,disk` | 212 | kept |
| history | 44619 | 3 | 30 | `--follow --joins --fault cut-postgres` | 211 | kept |
| history | 44620 | 3 | 35 | `--fault split-kill --foreign-keys --migrations --traps sum` | 207 | kept |
| history | 44621 | 5 | 30 | `--fault stutter --traps sum,search --joins --foreign-keys` | 206 | kept |
| history | 44622 | 3 | 30 | `--fault corrupt --foreign-keys --joins` | 212 | kept |
| history | 44623 | 40 | 60 | `--joins` | 217 | kept |

Freshness was at most 111 ms at p99, and writes resumed within 1.65 s. Two of the outside checker's three backups failed under its overlapping faults, and one of ten in 44607, each with an excuse that its checker allows.

- **The racers** kept everything, with the seeds 44201 and 44203 again, and with 44204 (3 nodes, 150 s, with DDL). A seed does not fix the timing, so each bug also has a test that does.
- **Pairs.** Seed 444070, which had left the orphan, no longer does. Of 38,750 more (446000), none left one, and two differed from PostgreSQL, neither through a race. In one an `UPDATE` let two rows trade a unique value,
  [as it may](../crates/sql/README.md#transactions). In the other a `DELETE` of two parents ran one key's cascade for both before another key's `SET DEFAULT`, and succeeded.
  PostgreSQL goes row by row, and met the rows in an order that fails.
- **DDL among open transactions.** Three sessions interleaved 47,000 writes, savepoints and changes of keys (445000). No valid key had an orphan, and no `UNIQUE` a duplicate.

### A review of those fixes, and of the mended checker

By a reader who had written none of them.

**The mended outside checker is as strict as the original.** Its source differs in one place, and the binary that ran is built from that source, byte for byte. It starts the backups after the other
loads have made their tables, where the original starts them all in a random order. No check, limit, pause or fault differs, and the backups still begin before the first fault.
The original could demand of a backup a table that did not exist when it was taken, which nothing promises. All that is lost is a backup that happens to race with the set-up;
the `mig` and `ddl` loads still run DDL beside the others. Neither version fails a run in which no backup succeeds.

**The early abort** of a write that waits for a lost shard was read against a sequencer on old disks, a new term and a split. It takes the path of a gateway's own abort, in the command that decides, and leaves out a write that is held.
Nothing was found. **The fix of `0A000`** missed an unnamed write that a named statement follows in one pipeline. [That is fixed too](bugs/z3-an-unprepared-statement-was-told-of-a-cached-plan.md).

These scripts ran on `e1dfe1e`, and found no lost write, wrong answer or crash:

| seed | nodes | what |
| --- | --- | --- |
| | 1 | 1,392 transactions that owe a deferred check while another session alters either table. In 528 the DDL itself was refused, and those were not judged |
| 2 | 3 | 69,569 reads of 1,317 caches with lists, groups, and limits over parents and children, on twelve types, alone and in snapshots, against PostgreSQL |
| 2 | 1 | 6,363 statements with subqueries that draw numbers or change settings under `CASE`, `COALESCE`, `AND`, `OR` and `FILTER`, against PostgreSQL. 1,839 were refused with `0A000`. Only rows were compared |
| 45003 | 4 | 33,063 rounds of sorted and grouped lists, two fifths of them in snapshots, beside 8,904 transfers, 400 evictions, and 12 pauses or kills |

Three earlier runs had faults of their own. Seed 1 of the lists used a `numeric` `NaN`, which Tributary refuses, so its tables differed from PostgreSQL's. In 45001 and 45002 (with 64 KiB for caches) a query divided by zero
and ended each snapshot before its reads were compared with each other; all else in those two was right. The relay to a PostgreSQL was only read.

## `873faef`

A release build, with new seeds, by a sixth checker who had written none of the server. **Of 23 runs, 20 kept every promise that they judge.** The other three ran out of CPU, as explained below,
and none showed a lost write or a wrong answer. No seed was repeated. Three ran at a time on eight cores, beside compilers and the scripts below. The outside checker was mended as before.

| tool | seed | nodes | seconds | options | load | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| history | 45101 | 3 | 50 | `--foreign-keys --traps --migrations --joins` | 31 | kept |
| outside | 45102 | 5 | 45 | `--search` | 31 | kept |
| history | 45103 | 3 | 45 | `--follow --joins --foreign-keys` | 31 | kept |
| history | 45104 | 12 | 45 | `--traps --foreign-keys` | 97 | **Heals, Enough** |
| outside | 45105 | 1 | 30 | `--search --faults proc,io,power` | 187 | kept |
| history | 45106 | 1 | 25 | `--traps --migrations --joins --foreign-keys` | 198 | kept |
| history | 45107 | 5 | 45 | `--fault storm --foreign-keys --migrations --backups` | 260 | kept |
| outside | 45108 | 5 | 40 | `--search --loads bank,uniq,trunc,mig,ddl,evict,seq,copyout,twin,backup,copyin,bulk --bulk-mb 20 --bulk-pause 1000` | 253 | kept |
| history | 45109 | 8 | 40 | `--shards 2 --fault old-disks --migrations --foreign-keys` | 255 | kept |
| history | 45110 | 5 | 45 | `--follow --joins --fault storm` | 230 | kept |
| outside | 45111 | 12 | 40 | `--search` | 211 | kept |
| history | 45112 | 3 | 35 | `--fault isolate --foreign-keys --traps` | 195 | kept |
| history | 45113 | 5 | 40 | `--secure --backups --foreign-keys --migrations` | 168 | kept |
| outside | 45114 | 3 | 40 | `--search --rude` | 154 | kept |
| history | 45115 | 5 | 35 | `--fault lost-shard --foreign-keys --joins --migrations` | 142 | **Enough** |
| history | 45116 | 12 | 35 | `--shards 4 --fault empty-disks --traps search,constrain` | 191 | kept |
| history | 45117 | 5 | 40 | `--fault kill --traps sum --joins --cache-memory 512KiB --ballast 5000` | 220 | kept |
| outside | 45118 | 3 | 35 | `--search --slow-sync 5 --faults power,proc,disk` | 226 | kept |
| history | 45119 | 3 | 30 | `--follow --joins --fault cut-postgres` | 238 | kept |
| history | 45120 | 3 | 35 | `--fault split-kill --foreign-keys --migrations --traps sum` | 228 | kept |
| history | 45121 | 5 | 30 | `--fault stutter --traps sum,search --joins --foreign-keys` | 229 | kept |
| history | 45122 | 3 | 30 | `--fault corrupt --foreign-keys --joins` | 216 | kept |
| history | 45123 | 40 | 60 | `--joins` | 172 | **Did not start** |

Freshness was at most 96 ms at p99, and 117 ms in front of a PostgreSQL. Writes resumed within 1.26 s of the loss of a node, and within 1.77 s in front of a PostgreSQL. All 22 backups succeeded, and were right.

- **Seed 45104** began no fault, since one of the two writers of the trap `truncate` got no write through in 120 s. A write of one row took 0.25 s, so each transaction with a `TRUNCATE` took about 6 s, and the next followed at once.
  Of those 19, 17 were refused. The writers that waited for them were refused too, as they may be.
- **Seed 45115** made none of the two truncations that it needs. It tried nine, which took 3.6 to 10 s each, and four of them met a shard without a majority. It kept every other promise.
- **Seed 45123** never got past `init`. An odd seed sends all that nodes say through proxies in the checker, on two threads, and a proxy ends at the first connection that it cannot accept. On 40 nodes they need
  10,000 of the 20,000 descriptors that a process may have here. With 24 busy loops on the same cores, no node had joined after 48 s, and the checker held up to 19,500 (45129). Without proxies, all 40 served beside those loops (45130).
  So the checker most likely ran out of descriptors, which the failed run did not record. Those two runs were cut off then, and not judged.

To see whether `TRUNCATE` had become easier to starve, debug builds of `7cc4fff` and `873faef` ran side by side with twelve busy loops, twice (45132 and 45134: 5 nodes, 45 s, `--fault none --foreign-keys --joins --migrations`).
They committed 36 of 41 truncations and 41 of 46, and all four runs kept every promise. The three failed runs' options then ran once each, with new seeds and no other work on their cores:

| tool | seed | nodes | seconds | options | load | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| history | 45124 | 12 | 45 | `--traps --foreign-keys` | 68 | kept |
| history | 45125 | 40 | 60 | `--joins` | 42 | kept |
| history | 45127 | 5 | 35 | `--fault lost-shard --foreign-keys --joins --migrations` | 68 | kept |

### Aimed by hand at `873faef`

These aim at what had changed since `7cc4fff`, and at how those changes meet. Most compare cached and indexed queries with what scans of the same snapshot give, under writes and DDL.
*Eager* is a debug build that mends indexes at random, 50 entries to a step, computes most results afresh, and hardly waits for a pull.

| seed | nodes | what | verdict |
| --- | --- | --- | --- |
| 45206 | 7 | a loss accepted in front of a PostgreSQL, of the shard with the follower's position | kept |
| 45210 | 7 | the same, of another shard | **A cached sum was wrong for good.** [Fixed](bugs/a-loss-left-followed-copies-wrong.md), and then right with this seed |
| 45233 twice, 45234, 45235 | 7 | with that fix, 17 such losses under writes, each with a kill as the cluster recovered | every answer was right. In all but 45235, **two nodes never came up** after the fourth loss. [Fixed](bugs/a-second-loss-kept-nodes-recovering.md), and both seeds then recovered five times |
| | 7 | a shard's three disks emptied, with no PostgreSQL: seven times after at most one earlier start under the flag, and once after four | the last showed that same bug |
| 45203, 45204, 45205 | 3, 5, 1 | 8 accepted losses, with old, empty and missing disks or logs; six with DDL, splits and kills. Then each `UNIQUE` value, a restart, and a backup and restore | kept |
| 45213 | 5 | eager: 3 more of those | kept |
| 45211, 45212 | 3, 5 | eager: 21,400 comparisons and 27,100 sums over lists, beside 467 spares, 35,400 refills, and 33 kills, pauses, splits or emptied disks | kept |
| 45141 | 5 | eager: the outside checker, 60 s, `--search` | kept |
| 45142 | 3 | eager: the history check, 60 s, `--joins --traps sum,search` | kept |
| 45231 | 3 | a shard away while over 2 GiB of changes passed, so that the release build had to restore an index | kept |
| 45232 | 4 | 22,316 reads, cached or not, beside 65 large `TRUNCATE`s | kept. Only reads in snapshots were refused |
| 45201 | 1 | 40 kills or stops, many during a split. In 26, the `store`, the `raft` or a mark was then old, empty or missing | it had every row, or did not serve until the right part was put back |
| | 1, 3 | every `store` missing, and `init` run | the nodes stopped, and had every row once it was put back |
| 45202 | 1, 3 | 12 clusters, all killed before, during and just after `init` | kept |
| 45226 | 1 | costly statements and new clients on a polling node, three times | kept. No thread stayed confined |
| 45221, 45222, 45224, 45225 | 1 to 5 | `cad0be8` stopped under load and a split, and this build started on its directories | kept. The first two then failed by the script's own mistake: it loaded a dump into Tributary, which refuses `ADD IDENTITY` |
| 45227 to 45230 | 1 to 7 | the same from `7cc4fff`, twice after it had accepted a loss | kept |
| 45223 | 5 | the same from `cad0be8`, after it had accepted a loss | **Indexes still disagreed with their tables.** That version kept no record of a loss, so no later one can know of it. Its runbook said to copy the tables out, and [operations](../docs/operations.md#rolling-restart) now does too |

## `2903d8b`

A release build, with new seeds, by a seventh checker who had written none of the server. **All 23 runs kept every promise that they judge.** No seed was repeated.
Three ran at a time on eighteen cores of their own, and the last alone. The outside checker was mended as before.

| tool | seed | nodes | seconds | options | load | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| history | 46101 | 3 | 50 | `--foreign-keys --traps --migrations --joins` | 14 | kept |
| outside | 46102 | 5 | 45 | `--search` | 14 | kept |
| history | 46103 | 3 | 45 | `--follow --joins --foreign-keys` | 14 | kept |
| history | 46104 | 12 | 45 | `--traps --foreign-keys` | 33 | kept |
| outside | 46105 | 1 | 30 | `--search --faults proc,io,power` | 42 | kept |
| history | 46106 | 1 | 25 | `--traps --migrations --joins --foreign-keys` | 42 | kept |
| history | 46107 | 5 | 45 | `--fault storm --foreign-keys --migrations --backups` | 42 | kept |
| outside | 46108 | 5 | 40 | `--search --loads bank,uniq,trunc,mig,ddl,evict,seq,copyout,twin,backup,copyin,bulk --bulk-mb 20 --bulk-pause 1000` | 45 | kept |
| history | 46109 | 8 | 40 | `--shards 2 --fault old-disks --migrations --foreign-keys` | 46 | kept |
| history | 46110 | 5 | 45 | `--follow --joins --fault storm` | 50 | kept |
| outside | 46111 | 12 | 40 | `--search` | 47 | kept |
| history | 46112 | 3 | 35 | `--fault isolate --foreign-keys --traps` | 55 | kept |
| history | 46113 | 5 | 40 | `--secure --backups --foreign-keys --migrations` | 54 | kept |
| outside | 46114 | 3 | 40 | `--search --rude` | 54 | kept |
| history | 46115 | 5 | 35 | `--fault lost-shard --foreign-keys --joins --migrations` | 59 | kept |
| history | 46116 | 12 | 35 | `--shards 4 --fault empty-disks --traps search,constrain` | 59 | kept |
| history | 46117 | 5 | 40 | `--fault kill --traps sum --joins --cache-memory 512KiB --ballast 5000` | 61 | kept |
| outside | 46118 | 3 | 35 | `--search --slow-sync 5 --faults power,proc,disk` | 62 | kept |
| history | 46119 | 3 | 30 | `--follow --joins --fault cut-postgres` | 55 | kept |
| history | 46120 | 3 | 35 | `--fault split-kill --foreign-keys --migrations --traps sum` | 53 | kept |
| history | 46121 | 5 | 30 | `--fault stutter --traps sum,search --joins --foreign-keys` | 54 | kept |
| history | 46122 | 3 | 30 | `--fault corrupt --foreign-keys --joins` | 56 | kept |
| history | 46123 | 40 | 60 | `--joins` | 41 | kept |

Freshness was at most 18 ms at p99, and 54 ms in front of a PostgreSQL. Writes resumed within 0.99 s of the loss of a node. Two backups ended in an error, in 46108 and 46113, and the latter's node
could not be reached. The others were right.

### Aimed by hand at `2903d8b`

These aim at what had changed since `873faef`. None gave a wrong answer or lost a write that it had to keep. Each *sweep* truncates and refills up to 20,000 rows of 400 bytes under seven caches,
and holds every read, cached or not, against a model.

| seed | nodes | what | verdict |
| --- | --- | --- | --- |
| 46202, 46208, 46212 | 3, 5, 1 | 10 accepted losses, up to five in a row, with old, empty and missing disks or logs, beside DDL and kills, and eight with splits. Then each `UNIQUE` value, a restart, and a backup and restore | kept |
| 46203 | 7 | five losses accepted in front of a PostgreSQL, under writes, each with a kill as the cluster recovered | kept |
| 46204, 46205 | 3, 5 | `873faef` stopped under load and a split, once after it had accepted a loss, and this build started on its directories | kept |
| 46201, 46206, 46210 | 3, 1, 5 | `873faef` killed amid sweeps. Then this build on its directories: 110 sweeps, and 18 kills or pauses | kept |
| 46207 | 4 | 35 sweeps on eight shards, and five kills or pauses | kept |
| 46211 | 4 | 36 large `TRUNCATE`s under two caches, with no fault | kept. Only reads in snapshots were refused |
| 46209, 46213 | 3 | 112 sweeps, with no fault | kept, but **5 of 26,650 plain reads got a needless `40001`** |
| 46213 | 3 | the same on `873faef`, side by side: 80 sweeps | kept. None of 23,590 plain reads was refused |

Those five got "an index is waiting for changes from a shard that it cannot reach", as did two in 46210. The two that were timed failed within 10 ms, and read a key that every sweep changes. B9 allows that for a miss,
but `873faef` answered them. A large `TRUNCATE` now has its caches' indexes mended, and a miss that meets one runs uncached only if its own node's catalog has the spare just then (`lacks_source`, in `gateway/src/session/read.rs`).
Most likely these came just before or after. That was read from the code, and not shown. It has [since been fixed](bugs/x55-a-mended-index-refused-misses.md).

## `11deed3`

A release build, with new seeds, by an eighth checker who had written none of the server. **All 23 runs kept every promise that they judge.** No seed was repeated.
Three ran at a time on eighteen cores of their own, and the last alone. The outside checker was mended as before.

| tool | seed | nodes | seconds | options | load | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| history | 47101 | 3 | 50 | `--foreign-keys --traps --migrations --joins` | 30 | kept |
| outside | 47102 | 5 | 45 | `--search` | 30 | kept |
| history | 47103 | 3 | 45 | `--follow --joins --foreign-keys` | 30 | kept |
| history | 47104 | 12 | 45 | `--traps --foreign-keys` | 44 | kept |
| outside | 47105 | 1 | 30 | `--search --faults proc,io,power` | 42 | kept |
| history | 47106 | 1 | 25 | `--traps --migrations --joins --foreign-keys` | 42 | kept |
| history | 47107 | 5 | 45 | `--fault storm --foreign-keys --migrations --backups` | 49 | kept |
| outside | 47108 | 5 | 40 | `--search --loads bank,uniq,trunc,mig,ddl,evict,seq,copyout,twin,backup,copyin,bulk --bulk-mb 20 --bulk-pause 1000` | 50 | kept |
| history | 47109 | 8 | 40 | `--shards 2 --fault old-disks --migrations --foreign-keys` | 50 | kept |
| history | 47110 | 5 | 45 | `--follow --joins --fault storm` | 53 | kept |
| outside | 47111 | 12 | 40 | `--search` | 48 | kept |
| history | 47112 | 3 | 35 | `--fault isolate --foreign-keys --traps` | 48 | kept |
| history | 47113 | 5 | 40 | `--secure --backups --foreign-keys --migrations` | 51 | kept |
| outside | 47114 | 3 | 40 | `--search --rude` | 49 | kept |
| history | 47115 | 5 | 35 | `--fault lost-shard --foreign-keys --joins --migrations` | 46 | kept |
| history | 47116 | 12 | 35 | `--shards 4 --fault empty-disks --traps search,constrain` | 44 | kept |
| history | 47117 | 5 | 40 | `--fault kill --traps sum --joins --cache-memory 512KiB --ballast 5000` | 45 | kept |
| outside | 47118 | 3 | 35 | `--search --slow-sync 5 --faults power,proc,disk` | 45 | kept |
| history | 47119 | 3 | 30 | `--follow --joins --fault cut-postgres` | 45 | kept |
| history | 47120 | 3 | 35 | `--fault split-kill --foreign-keys --migrations --traps sum` | 43 | kept |
| history | 47121 | 5 | 30 | `--fault stutter --traps sum,search --joins --foreign-keys` | 44 | kept |
| history | 47122 | 3 | 30 | `--fault corrupt --foreign-keys --joins` | 44 | kept |
| history | 47123 | 40 | 60 | `--joins` | 39 | kept |

Freshness was at most 18 ms at p99, and 35 ms in front of a PostgreSQL. Writes resumed within 1.43 s of the loss of a node. One backup ended in an error, amid the faults of 47108. The others were right.

### Aimed by hand at `11deed3`

These are the same sweeps, aimed at [the one fix](bugs/x55-a-mended-index-refused-misses.md) since `2903d8b`. None gave a wrong answer, and no plain read got `40001`.

| seed | nodes | what | verdict |
| --- | --- | --- | --- |
| 46209, 46213, 46300 to 46302 | 3 | the case that showed it: 607 sweeps, with no fault | kept. None of 137,499 plain reads was refused |
| 47201, 47202 | 3, 5 | 173 sweeps, and 28 kills or pauses | kept |
| 47204 | 3 | 60 sweeps under a cache shaped to share its table's index, with no fault | kept, but no index was mended: a `TRUNCATE` replaces one that a table has |

46213 ran twice by a slip, once beside 47204, and both runs are counted. Reads in snapshots were still refused when a `TRUNCATE` overtook them, as on `873faef`.

### The test suite on a starved machine

One run of `scripts/test` on `873faef` shared its 32 cores with a release build, several other builds, seeds and the runs above, at a load of over 200. 34 tests failed. 32 were fault tests, all for time: 27 only did too
little to tell, and in five, writes resumed late or a statement outlived its timeout. In the other two a write timed out, and a crash missed its load. None lost a write or gave a wrong answer. No test was changed for this.
They all passed in the next run, beside a release build and other scripts, at a load of up to 95.

## `2f42f51`

A release build, with new seeds, by a ninth checker who had written none of the server. **22 of the 23 runs kept every promise that they judge, and in one, writes resumed 0.08 s late.** None showed a lost write or a wrong answer.
No seed was repeated. Three ran at a time, and the last alone, on twelve cores that compilers and one or two of the scripts below used too. The outside checker was mended as before.

| tool | seed | nodes | seconds | options | load | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| history | 48101 | 3 | 50 | `--foreign-keys --traps --migrations --joins` | 35 | **Resumes** |
| outside | 48102 | 5 | 45 | `--search` | 35 | kept |
| history | 48103 | 3 | 45 | `--follow --joins --foreign-keys` | 35 | kept |
| history | 48104 | 12 | 45 | `--traps --foreign-keys` | 60 | kept |
| outside | 48105 | 1 | 30 | `--search --faults proc,io,power` | 60 | kept |
| history | 48106 | 1 | 25 | `--traps --migrations --joins --foreign-keys` | 72 | kept |
| history | 48107 | 5 | 45 | `--fault storm --foreign-keys --migrations --backups` | 83 | kept |
| outside | 48108 | 5 | 40 | `--search --loads bank,uniq,trunc,mig,ddl,evict,seq,copyout,twin,backup,copyin,bulk --bulk-mb 20 --bulk-pause 1000` | 125 | kept |
| history | 48109 | 8 | 40 | `--shards 2 --fault old-disks --migrations --foreign-keys` | 120 | kept |
| history | 48110 | 5 | 45 | `--follow --joins --fault storm` | 104 | kept |
| outside | 48111 | 12 | 40 | `--search` | 99 | kept |
| history | 48112 | 3 | 35 | `--fault isolate --foreign-keys --traps` | 89 | kept |
| history | 48113 | 5 | 40 | `--secure --backups --foreign-keys --migrations` | 89 | kept |
| outside | 48114 | 3 | 40 | `--search --rude` | 85 | kept |
| history | 48115 | 5 | 35 | `--fault lost-shard --foreign-keys --joins --migrations` | 73 | kept |
| history | 48116 | 12 | 35 | `--shards 4 --fault empty-disks --traps search,constrain` | 63 | kept |
| history | 48117 | 5 | 40 | `--fault kill --traps sum --joins --cache-memory 512KiB --ballast 5000` | 63 | kept |
| outside | 48118 | 3 | 35 | `--search --slow-sync 5 --faults power,proc,disk` | 65 | kept |
| history | 48119 | 3 | 30 | `--follow --joins --fault cut-postgres` | 70 | kept |
| history | 48120 | 3 | 35 | `--fault split-kill --foreign-keys --migrations --traps sum` | 60 | kept |
| history | 48121 | 5 | 30 | `--fault stutter --traps sum,search --joins --foreign-keys` | 60 | kept |
| history | 48122 | 3 | 30 | `--fault corrupt --foreign-keys --joins` | 53 | kept |
| history | 48123 | 40 | 60 | `--joins` | 45 | kept |

In 48101, writes to one shard resumed 2.08 s after a node was killed, where 2 s are allowed. The cluster was overloaded before that. Those writes have a timeout of 0.5 s, and from 4 to 2 s before
the kill, in good health, their median was 0.35 s, against 0.03 s early in the run, and 25 of 91 failed. A bare `BEGIN` took 6 ms, against 1. The node had also answered nothing for 0.3 s before the kill. The other five shards had each acknowledged a write within 1.2 s.

The history shows what the 2.08 s were spent on. Times are from the kill, and each shard's writes are increments of one counter, by one client on each node.

| time | that shard's counter |
| --- | --- |
| -0.53 s | The last increment before the kill is acknowledged, with 407. The three sent next are not. |
| 0 to 1.18 s | Four more are sent, and fail after 0.5 s each. A read shows 407 at 0.43 s, and the next, at 1.18 s, shows 408. So one of the seven was committed, and the shard had a leader by then. |
| 1.16 to 1.75 s | Two more are sent, and time out. Neither is ever applied. |
| 1.75 to 2.08 s | The next is acknowledged, with 409. |
| up to 3.5 s | The six sent after it all time out too, with no new fault. Three of them were applied. |

So at most 1.18 s went on the loss of the node, and the rest on one more round of writes that timed out, and on the 0.33 s of the one that did not. Timing out was common by then: on all shards together, 22 of the 40
increments of the second before the kill were acknowledged, and 6 of the 22 from 2 to 3 s after it. A write that reaches its leader in the last tenth of its time [is not applied](bugs/p9-timed-out-write-landed-later.md),
which would explain those two. The logs add only that node 2 led the sequencer throughout, and marked node 3 down. They do not record shards' elections, so whether node 3 led that shard, and how much of the 1.18 s was an election, is not known.
Nothing was changed for this run, and it stands as broken.

Otherwise writes resumed within 1.50 s. Freshness was at most 71 ms at p99, and 130 ms in front of a PostgreSQL. One backup ended in an error, amid the faults of 48108. The others were right.

### Aimed by hand at `2f42f51`

None of these gave a wrong answer or lost a write that it had to keep. Each *sweep* truncates and refills a table of up to 21,000 rows of 400 bytes under five caches, whose indexes are then mended.

| seed | nodes | what | verdict |
| --- | --- | --- | --- |
| | 3, 7 | a process paused between the handshake of a `Reads` connection and its first packet, and then [replaced](bugs/calls-went-to-a-paused-process-that-was-replaced.md) | **Calls still went to it,** for all of the 45 s that were watched (1) |
| | 3 | the same, but paused after its first packet | kept |
| | 3, 7 | the same as the first, with a `Control` connection once and a `Data` one four times | kept. Two more attempts, one with `Bulk`, never got the process to dial |
| 48201, 48202 | 3, 5 | 24 processes paused and replaced, 13 restarts of one node and 18 of all. The disk was its own, old or empty, and wall clocks stepped by up to 400 days | kept. Each old process stopped when it woke, and no healthy node stopped or kept dialling |
| 48210, 48214, 48215 | 3, 5, 1 | 68 backups beside 54 sweeps and four kills, each restored and held against a model, as were 46,465 reads | kept |
| 48211, 48212, 48213, 48216 | 5, 3, 7, 5 | 21 accepted losses among 109 sweeps. A shard's disks were emptied, or put back to copies from just after a `TRUNCATE`. Then 7,925 cached answers, 25 restores, and restarts | kept |
| 48220 to 48224, 48230 to 48235, 48240, 48241 | 3 | all on one core, with up to 100 busy loops, under up to 14 kinds of write with a timeout of 1 s | **Statements outlived their timeout** (2) |
| 48242 | 3 | the same writes on six cores | small writes took at most 1.5 s, and one of 200,000 rows took 2.7 s |

1. Every node was `up`, but each `SHOW CACHES` on the peer waited 2 s for the replaced one. Reads and writes went on. A node sends on an accepted connection from its handshake on, and learns whose it is
   only from its first packet (`answer`, in `host/src/tcp.rs`). It goes on doing so for as long as it keeps using that lane and the new process does not dial it. This has since been fixed, and the same case then kept the promise.
2. `SELECT 1`, and a small write of one row that reads nothing, took at most 1.8 s. Other small writes took up to 7.9 s, or 9.7 s in a run with other priorities, and an `INSERT` with 20,000 rows in its text took 18.8 s. The node's threads were looked at twice while a small write was 2 s overdue.
   Both times it was reading the node's own replica, which a statement does on its own task, where no timer can end it. Once it was scanning a page. Once the readers waited for the store's `layers` lock, whose holder waited for RocksDB's mutex, which a
   flush of low priority seemed to have. 48223, 48224 and 48240 ran twice, side by side, and 48241 once, to try ordinary priorities for the threads aside or for the store's. Neither ended it. That [is open](bugs/x92-a-starved-node-outlives-the-timeout.md). The long `INSERT` [waited for its parser](bugs/a-long-statement-waited-for-its-parser.md), which has since been fixed.

## `2ae0099`

A release build, made after the last fix, with new seeds, by a tenth checker who had written none of the server. **All 23 runs kept every promise that they judge.** No seed was repeated.
Three ran at a time on eighteen cores of their own, and the last alone. The known bugs' original scripts and the simulator's seeds ran on the other cores. The outside checker was mended as before.

| tool | seed | nodes | seconds | options | load | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| history | 49101 | 3 | 50 | `--foreign-keys --traps --migrations --joins` | 26 | kept |
| outside | 49102 | 5 | 45 | `--search` | 26 | kept |
| history | 49103 | 3 | 45 | `--follow --joins --foreign-keys` | 26 | kept |
| history | 49104 | 12 | 45 | `--traps --foreign-keys` | 32 | kept |
| outside | 49105 | 1 | 30 | `--search --faults proc,io,power` | 33 | kept |
| history | 49106 | 1 | 25 | `--traps --migrations --joins --foreign-keys` | 35 | kept |
| history | 49107 | 5 | 45 | `--fault storm --foreign-keys --migrations --backups` | 33 | kept |
| outside | 49108 | 5 | 40 | `--search --loads bank,uniq,trunc,mig,ddl,evict,seq,copyout,twin,backup,copyin,bulk --bulk-mb 20 --bulk-pause 1000` | 34 | kept |
| history | 49109 | 8 | 40 | `--shards 2 --fault old-disks --migrations --foreign-keys` | 39 | kept |
| history | 49110 | 5 | 45 | `--follow --joins --fault storm` | 34 | kept |
| outside | 49111 | 12 | 40 | `--search` | 31 | kept |
| history | 49112 | 3 | 35 | `--fault isolate --foreign-keys --traps` | 32 | kept |
| history | 49113 | 5 | 40 | `--secure --backups --foreign-keys --migrations` | 38 | kept |
| outside | 49114 | 3 | 40 | `--search --rude` | 44 | kept |
| history | 49115 | 5 | 35 | `--fault lost-shard --foreign-keys --joins --migrations` | 42 | kept |
| history | 49116 | 12 | 35 | `--shards 4 --fault empty-disks --traps search,constrain` | 36 | kept |
| history | 49117 | 5 | 40 | `--fault kill --traps sum --joins --cache-memory 512KiB --ballast 5000` | 35 | kept |
| outside | 49118 | 3 | 35 | `--search --slow-sync 5 --faults power,proc,disk` | 33 | kept |
| history | 49119 | 3 | 30 | `--follow --joins --fault cut-postgres` | 35 | kept |
| history | 49120 | 3 | 35 | `--fault split-kill --foreign-keys --migrations --traps sum` | 33 | kept |
| history | 49121 | 5 | 30 | `--fault stutter --traps sum,search --joins --foreign-keys` | 30 | kept |
| history | 49122 | 3 | 30 | `--fault corrupt --foreign-keys --joins` | 28 | kept |
| history | 49123 | 40 | 60 | `--joins` | 24 | kept |

Freshness was at most 18 ms at p99, and 28 ms in front of a PostgreSQL. Writes resumed within 1.03 s of the loss of a node.
One backup, in 49108, did not finish: the checker, which holds it to 400 KB a second, ended it after 90 s. Its count of rows had begun again twice amid the faults. Only the start of its output was kept,
so whether it was still advancing is not known. The other 21 were right.

### Aimed by hand at `2ae0099`

In each *upgrade*, twelve writers and three readers run against three nodes of `2f42f51`. One node is killed, and up to 1.5 s later the others are stopped. This build starts on their directories, under the same load.
Then every node's tables are held against each write's reply, and its indexes and caches against scans. So they are again after all three are killed and restarted.

| seed | nodes | what | verdict |
| --- | --- | --- | --- |
| | 3, 7 | the case that `2f42f51` failed: a process paused between the handshake of a `Reads` connection and its first packet, and then [replaced](bugs/calls-went-to-a-paused-process-that-was-replaced.md) | kept. In 284 rounds, no statement failed or took over 1.5 s |
| | 3 | the same on `2f42f51`, side by side | **Calls still went to it,** in each of 20 rounds, as before |
| 49201 to 49204 | 3 | four upgrades, with 84,274 acknowledged writes, and races for `UNIQUE` values throughout. Then 3,600 lookups and cached reads, every `UNIQUE` value of one table looked up, and 4,800 duplicates tried | kept. All nodes were up within 1.4 s, and every duplicate was refused |
| 49205 | 1 | a test of the outside checker itself: `--lying-sync --faults power`, whose disk drops what it said that it had synced | it reported the lost writes, as it must. It was ended after 80 s with no last verdict, as the node refused its damaged store |

### The original scripts, and the test suite on a busy machine

Of the outside check's 105 scripts, 104 pass on `2ae0099`. The other, f5, waits for a statement that [f1's fix](bugs/f1-create-cache-ran-a-strangers-code.md) no longer sends. b2, t5 and t13 now prove less than they did, since they look in the catalogs
for a constraint that is half built, and [that is no longer shown](bugs/a-failed-alter-was-seen-and-dumped.md). The project's own tests still reach that moment.

One run of `scripts/test`, on the way to that commit, shared its cores and its disk with up to eight other builds and their tests, at a load of 50 to 120. Four tests failed, all for time, and none was changed. Three were fault tests that did too little
to tell. Two of those also broke `Resumes`, by about 11 s: their writes have a timeout of 0.5 s, and the median write took that long from before the kill until after the node was back. In the fourth, reads were seconds behind their schedule. The next run passed.

## The lease, row locks and sequences with one holder

The outside checker was made stricter, by someone who wrote none of the code. Any read that lacks a write acknowledged before it was sent now fails it, under every fault. It allows one new error, `40P01` for transfers that lock two accounts in any order,
and then demands that nothing happened. It also has new clients on every node. Each notes a floor before it sends, and idle ones send just before their paused node wakes.

| clients | what must hold |
| --- | --- |
| `lease` | No read is below the floor: hits, uncached reads, `COPY`, cursors, pipelines, and reads in transactions that are already open. Under `max_staleness`, none is older than that. |
| `noop` | The same for a write that finds its work already done. |
| `names`, `roles` | Acknowledged DDL shows everywhere, and a dropped role does nothing more. |
| `order`, `reset` | A number is above all given before, and in the range of the last `setval` or `RESTART`. |
| `locks` | Holders of a row or an advisory lock never commit the same count. |

The faults `blink`, `flap` and `voter` are pauses of about a lease's length, short cuts (one-way, partial, or of the sequencer's leader), and restarts of a voter. *All* means the checker's usual six kinds at once, with `--search`.
An *aimed* run makes one fault at a time, and times the hits of the other nodes. Runs had up to nine cores, at a load of 15 to 170. Builds are release builds, but for 50001.

| server | tool | seed | nodes | seconds | faults and options | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| `bbb366f` | outside | 50000 | 3 | 15 | `blink,flap`, to test the checker | **broken**, as it must be: stale reads of 13 kinds, and numbers that go back |
| the lease's branch | outside | 50001 | 3 | 25 | `blink,flap,voter` | kept |
| `8d90bf0` | outside | 50002 | 3 | 30 | the same, with TLS and roles | **E9, S3** (1) |
| | outside | 50003 | 5 | 30 | `blink,flap`, `--max-staleness 5s` | **E9** (1) |
| | outside | 50004 | 3 | 40 | all | no verdict: the checker crashed in its driver. Once that was mended, kept |
| | outside | 50005 | 5 | 40 | all | kept |
| | outside | 50006 | 1 | 30 | all | one `40P01`, which it did not yet allow. All else kept |
| | history | 50007 | 3 | 100 | `--locks --migrations --foreign-keys --traps --joins` | **Resumes, Deadline** (2, 3) |
| | outside | 50008 | 12 | 40 | `blink,flap,voter` | kept |
| | outside | 50009 | 5 | 50 | the same, with splits, drains, bad disks and power cuts | kept |
| | outside | 50010 | 3 | 40 | `blink,flap`, kills, resets, `--rude` | kept |
| `c5a9f74` | outside | 50011 | 3 | 40 | none | kept. Only transactions that overlapped DDL got `40001` |
| | outside | 50012 | 3 | 100 | aimed: the leader, voters, a split, large writes | kept |
| | outside | 50014 | 3 | 25 | aimed: large writes. 50013 is the same on `bbb366f` | both kept |
| | outside | 50015 | 3 | 25 | `blink,flap`, with `noop` | **E9** (4) |
| | outside | 50016 | 1 | 55 | aimed: a hung disk, a pause, a join | kept until the join. The test had left out the restart that a cluster of one needs first, and was rightly refused |
| `2afb9a4` | outside | 50017 | 12 | 90 | aimed: the leader, voters, other nodes | kept |
| | history | 50018 | 3 | 70 | `--follow --joins --foreign-keys` | kept |
| | history | 50019 | 3 | 200 | `--secure --backups --locks --migrations --foreign-keys` | **Resumes, Deadline** (2, 3) |
| | history | 50020 | 5 | 200 | `--locks --joins --traps` | **Resumes, Deadline** (2, 3) |
| | outside | 50021 | 20 | 40 | `blink,flap,voter`, so with deputies | kept |
| | outside | 50022 | 12 | 40 | all | kept |
| | history | 50023 | 8 | 40 | `--shards 2 --fault old-disks --migrations` | kept |
| | history | 50024 | 12 | 80 | `--joins` | **Deadline** (3) |
| | history | 50025 | 5 | 120 | `--follow --joins` | kept |
| | outside | 50026 | 3 | 60 | aimed: large writes, all disks hung, all paused, a join, a drain, a split | kept |
| | outside | 50027 | 1 to 4 | 25 | growing, with `blink,flap` | kept |
| | outside | 50028 | 2 | 22 | aimed: restarts and a kill | While one of the two was dead, the other refused reads, as documented: the sequencer had no majority. Quick restarts refused none |
| | outside | 50029 | 5 | 30 | aimed: about 340 clients and all nodes on one core | kept. No node lost its lease |
| | outside | 50031 | 3 | 25 | aimed: large writes. 50030 is the same on `bbb366f` | both kept |

On 3 and 12 nodes, no other node refused a hit while the sequencer's leader or another node was killed, paused or cut off. The slowest took 20 ms, and no node had to ask for want of a lease.
Three seconds into a cut, the node that was cut off refused every read within 6 ms, and was not ready. No run lost a write or repeated a number, and since `bbb366f` no number went back.

What they found:

1. **A query that names no table skipped the lease.** `to_regclass` answered from before acknowledged DDL, and a dropped role still got `nextval`. `648c5fd` fixes that.
2. **Writes to rows that nobody had locked stopped for 4.6 s** when a node died that led their shard, held an advisory lock there, and had just written to their table. `82ff925` fixes that.
3. **A plain write outlived the default timeout by up to 4.5 s** during an outage, since its wait counted as one for a lock. `82ff925` is meant for that too.
4. **`BEGIN; INSERT … ON CONFLICT DO NOTHING; COMMIT` did not wait** for the row that it found to settle, so a pool could miss a write that it had repeated. `7a1fc33` fixes that.
5. **`COPY` is 1.6 to 2.2 times slower** since statements take locks. Into an empty table on three nodes, 200,000 rows took 1.3 and 1.7 s at `bbb366f`, and 2.9 s twice at `2afb9a4`. A lone `INSERT … SELECT` is as quick as before. That is open.

### `cd1ca8e`, after the last fix

All runs shared nine cores, at a load of 30 to 100. The history check was built before its clients were changed to set their own timeout, so it judged the default one. The scripts for findings 1, 2 and 4 all pass, and the gap of 4.6 s is now 0.8 s.
Before that, `d226642` kept every promise under seed 50032, which is 45 s of what 51001 is.

| tool | seed | nodes | seconds | faults and options | verdict |
| --- | --- | --- | --- | --- | --- |
| outside | 51001 | 3 | 30 | `blink,flap,voter`, with TLS and all the new clients | kept |
| outside | 51002 | 5 | 35 | all | kept |
| outside | 51003 | 1 | 20 | all, by mistake | **broken**: it gave the only node an old log, and the node rightly refused to start |
| outside | 51003 | 1 | 20 | kills, pauses, failing I/O, splits and power cuts | kept |
| outside | 51004 | 3 | 35 | all | kept |
| outside | 51005 | 12 | 30 | `blink,flap`, kills, bad disks and power cuts | kept |
| outside | 51006 | 3 | 22 | aimed at the leader | kept. No hit was refused, and the slowest took 16 ms |
| outside | 51007 | 12 | 22 | aimed at the leader and others | the same, and 12 ms |
| history | 50019 | 3 | 200 | as above | **Deadline** |
| history | 50020 | 5 | 200 | as above | kept |
| history | 50024 | 12 | 80 | as above | kept |
| history | 51008 | 3 | 45 | `--follow --joins --foreign-keys` | **Heals**, and so Enough |

Writes resumed within 1.4 s of the loss of a node. Both failures are open, and every other verdict of those two runs was kept.

- **50019.** One insert of a child ended 1.09 s after the default timeout, where 1 s is allowed, during `old-disk-lagging`. The likely cause is that a node which was cut off [took the outage for a queue](bugs/a-wait-for-claims-had-no-timeout.md#a-waiter-that-was-cut-off-ended-up-to-15-s-late). That has since been fixed.
- **51008.** After `clean-stop-lagging` of the follower, following resumed, but for two minutes the check never found every cache in use on every node. Its last answer was that they were 1.3 s behind, so reads went to PostgreSQL.
  PostgreSQL, the nodes and a debug build of the check shared three cores with other tests.
  The seed then ran twice more, side by side, to find the cause. On six cores it kept every promise, through that fault and three more. On the same three cores it took 125 s to reach its first fault, and was ended
  about 100 s later with no verdict. So the cause is probably a want of CPU, but that is not proven, and `bbb366f` was not tried on those cores.
  Its history agrees: even uncached reads took 22 ms, against 4 before the fault. One thing of ours could have kept it so. A node's entry in the register of leases lasted only for what was left of its lease, so slow barriers left gaps.
  After each, the lease needed another barrier, and commits were not held, so nothing slowed the writers. An entry now lasts a second from when its barrier passed. That this was the cause is not proven either.

### The original scripts

Of the 105 older scripts, 104 pass as they are, on `8d90bf0`, `c5a9f74` or `2afb9a4`. t3 now waits for a lock that its own other session holds. It passes once each commits before the next writes.

Of the 20 for the bugs that were closed since `bbb366f`, 18 pass on `c5a9f74` or `8d90bf0`, and again on `cd1ca8e`. Four of those were adapted. a2 takes the 503 that `/readyz` now gives, and z61 lets its insert wait for the lock. Both still fail on `bbb366f`.
x40 and x45 set `max_slot_wal_keep_size`. **The other two still exit with 1.** One of z19's eleven cases is now refused with `0A000`. In two of z65's three an error comes at another moment, as [the manual](../docs/sql.md#differences-from-postgresql) says.

### `28be3ac`, after the fix for a script's lost writes

Someone who wrote none of the code tried [that bug](bugs/a-script-lost-its-first-writes.md) from outside, on three nodes and with no faults. Nine clients send scripts: two blind writes, one of them to a hot row, then `SELECT … FOR UPDATE`, then an insert.
Three hold those rows or the parents, three commit under a deferred foreign key, and two add and drop columns and indexes. On every node, an acknowledged script or commit must be there whole, a refused one not at all, and no orphan may commit.

| commit | tool | seed | seconds | verdict |
| --- | --- | --- | --- | --- |
| `cd1ca8e` | scripts | 52001 | 30 | **broken**: 434 of 4,129 acknowledged scripts lacked their first insert, and the hot rows' counts were short. By a mistake in the check, nobody held the parents |
| `cd1ca8e` | scripts, with that mended | 52001 | 30 | **broken** likewise: 406 of 3,840 |
| `28be3ac` | the same | 52001 | 30 | kept: 3,842 scripts were whole, and 572 refused ones left nothing |
| `28be3ac` | outside, strict, 3 nodes, all faults | 52002 | 60 | kept |

Deferred keys held in all three runs, each of over 5,000 commits. So the fix to `COMMIT` was not shown to be needed, or to be reached.
Of the 572 refusals, 542 were `40001` and **30 were `40P01`**, which `cd1ca8e` never gave here. The scripts lock their rows in one order, so DDL is probably in the cycle. That was not traced.

The last two [changes to tests](changed-tests.md) were read, and not run:

- **The isolation test** is stricter on what is forbidden, since it has the old eight seeds and forty more. Its guard that transactions overlapped is looser: an allowed anomaly must show in one seed of 48, where it was one of 8.
  Its floor on commits is the same share, over all 48.
- **`delay`** is at least as strict. It slows more connections, no bound has changed, and a delay that held nothing back is still reported.

## Pledges, direct fills, orderings and the tick

Someone who wrote none of this checked it from outside. All builds were debug builds, on five cores that compilers and other runs shared, at a load of 60 to 310.

| commit | tool | seed | nodes | seconds | faults and options | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| `72a0b79` | history | 60001 | 3 | 45 | `--follow --joins` | kept |
| | history | 60002 | 5 | 45 | `--joins --migrations` | kept |
| `399c2e3` | history | 60003 | 3 | 60 | `--cache-memory 64KiB --joins --locks --foreign-keys --traps` | **Deadline, Heals, Enough** |
| | outside | 60004 | 5 | 40 | all, with 64 KiB of cache | **E7** |
| | outside | 60005 | 5 | 30 | kills, pauses and power cuts | kept, as was 60006 on `28be3ac` |
| `aa7d029` | history | 60007 | 5 | 40 | `crash-beside-dead`, `--joins` | kept |
| | history | 60008 | 12 | 45 | | kept |
| | outside | 60009 | 18 | 30 | `blink,flap`, kills, bad disks and power cuts | kept |
| `2e38d57` | history | 60010 | 3 | 45 | `--cache-memory 64KiB --joins --locks --backups --secure` | kept |

The two that failed ran side by side, at a load that reached 310. Neither lost a write or gave a wrong answer. A want of CPU is the likely cause of both.

- **60003** never reached its first fault, since a trap's `CREATE UNIQUE INDEX` took over 10 s eleven times. Beside eight writers alone, such a statement took 0.35 s. Ten statements ended up to 5.4 s late.
- **60004** calls a cluster recovered once an update of 200 rows takes under 2 s on each node in turn. All nodes were up, and over half of those updates succeeded, but never six in a row.

### Aimed by hand

These are scripts outside the repository.

| aimed at | promises | how | commits | result |
| --- | --- | --- | --- | --- |
| pledges and voters | B2, B15, E1, E7, E9 | 72 rounds of kills, pauses and cuts of one shard's three replicas, on 5 nodes, 6, and 3 with 2 voters. One replica returns on its own disk, an old one or an empty one, often twice. | `aa7d029` | kept, over 116,000 writes. With clients kept off the absent node, writes resumed 0.3 to 2.6 s after the restart. |
| prompt elections, and standing aside | E9 | All readers are on a node that is cut off, paused or throttled, while the sequencer's leader is killed, stopped or cut off. | `2e38d57` | kept, in 19 rounds |
| direct fills and derivations | Q2, B3, B9 | 18 shapes of cache over 23 types, byte for byte against PostgreSQL in both formats. Writes, evictions and restarts come between reads, with 32 KiB to 2 MiB of cache. | `72a0b79`, `399c2e3`, `2e38d57` | 262,000 statements agreed |
| blocks and cold reads | B3, O11 | Keys of 1 to 3,000 rows, and rows of up to 70 KB, against a model, under splits, `TRUNCATE` and restarts. | `399c2e3`, `2e38d57` | 139,000 reads agreed. Flipped bits stopped the node as it opened, so no direct read met one. |
| ranges | Q1 | The same types, with null, long and mistyped bounds, in transactions too. Then 23 kinds of DDL and writes during and after a build, and a restore under paging. | `72a0b79`; the DDL also `2e38d57` | 26,000 statements agreed, apart from refusals with `0A000` |
| orderings | T6 | A query asks for an ordering in the middle of a transaction. | `72a0b79` | **A transaction with a snapshot got `40001` at its next DDL, `TRUNCATE` or `LOCK TABLE`,** on any table. `42be41c` [fixes that](orderings.md#an-ordering-failed-others-migrations). |
| convoys | T1, T2, E1 | 20 clients at two hot rows, under a `CHECK` and a `UNIQUE`, with cancellations, locks, DDL and kills. | `399c2e3`, `2e38d57` | 4,800 replies fit one order |
| a lone `COPY` | T9 | 18 kinds of DDL and writes between its rows. | `399c2e3` | It loads all or nothing. An insert of one of its keys no longer waits for it: the insert wins, and the `COPY` gets `23505`. |
| switches | F3 | A session sees a commit upstream in one of six ways, and at once reads a cache. Commits are plain, asynchronous, prepared, large, or migrations. | `72a0b79`, and a build from just after `efd2f66` | None of 100,000 went back. A first run's reports were the script's own mistakes. |

### `0782636`, after the last fix

These ran one at a time on four cores, beside the test suite, at a load of 15 to 110. The first four are from just before the last fixes.

| commit | tool | seed | nodes | seconds | faults and options | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| `5fc0561` | outside | 60011 | 3 | 40 | partitions, resets, kills, bad disks and power cuts, with clients that hang up | kept |
| | history | 60012 | 12 | 40 | `old-disks`, `--shards 4` | kept |
| | history | 60013 | 6 | 50 | `--ballast 5000 --joins`, with a storage cache of 256 KiB | kept |
| | history | 61001 | 5 | 45 | `--joins --migrations --locks` | kept |
| `0782636` | history | 61002 | 3 | 40 | `--cache-memory 64KiB --joins --foreign-keys --backups` | kept |
| | history | 61003 | 3 | 35 | `--follow --joins` | kept |
| | history | 61004 | 5 | 40 | `--joins --migrations --locks` | kept |
| | outside | 61005 | 5 | 35 | all | kept |
| | history | 61006 | 12 | 30 | | kept |

The scripts for pledges, voters, direct fills, ranges, orderings, convoys and switches ran again on `0782636`, briefly, and found nothing.
That for orderings leaves out `54000` from a `SERIALIZABLE` commit that has read a whole table, which needs no ordering to happen.

To find their cause, the two seeds that had failed ran once more on `399c2e3`, unchanged, each alone and at a load under 30. Both kept every promise, and 60004 was ready for its faults in 5 s, where it had taken 139.
That fits a want of CPU. It does not prove it, since a seed does not fix the timing.

Every run was short. None used a release build or separate machines, and only 60009 had enough nodes for relays.

## Kept results, memos, digests, parcels and the clock

These are test builds, with a load of about 100 for the first two commits and about 30 for the others. A run had eight cores, unless it says otherwise.

| commit | tool | seed | nodes | seconds | faults and options | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| `472425d` | history | 70001 | 5 | 25 | `--rush --joins --traps sum,truncate,rename` | kept |
| | history | 70002 | 3 | 40 | `--follow --kept --joins` | kept |
| | history | 70003 | 3 | 40 | `storm`, `--joins --migrations --locks` | kept |
| | history | 70004 | 12 | 20 | `--rush` | kept |
| | history | 70005 | 3 | 20 | `autoscale`, on three shared cores | kept |
| | outside | 70006 | 4 | 30 | all, on three shared cores | kept |
| `20e53fe` | history | 70011 | 3 | 20 | `--thrifty --rush --joins --migrations --traps sum,truncate,rename` | kept |
| | history | 70012 | 5 | 20 | `split-kill`, `--thrifty --rush --joins` | kept |
| | outside | 70013 | 3 | 40 | all, with `--thrift always`, on three shared cores | kept |
| | history | 70014 | 3 | 30 | `--follow --kept --joins`, on three shared cores | **Heals, Enough.** `tributary.queries` timed out, so the final reads were not made, and only 97 hits of 200 were counted. No answer was wrong. |
| | history | 71001 | 3 | 20 | `crash-beside-dead` | kept |
| | history | 71001 | 3 | 15 | `autoscale`, `--follow --kept` | kept |
| `053f9c0` | history | 71001 | 3 | 25 | `--follow --kept --joins` | kept |
| | history | 71001 | 5 | 25 | `--rush --joins --migrations --locks` | kept |
| `0e30525` | history | 71002 | 3 | 25 | `--follow --kept --joins`, with the checker of `20e53fe` | kept |
| | history | 71003 | 3 | 25 | `--thrifty --rush --joins --traps` | kept |
| | outside | 72003 | 3 | 30 | all | kept |
| | history | 71004 | 5 | 25 | `--rush --joins --migrations --locks` | kept |

`871c1e0` and `313aa3c` make `tributary.queries` cheaper. The run that failed was not repeated on three busy cores.
`0e30525` has the fixes for all that was found here, but lacks two small changes, to the workers' queue and to direct fills.

### Aimed by hand

In front of a PostgreSQL, the scripts used the default settings, and compared each reply with a direct session's.

| aim | promises | what was done | commits | outcome |
| --- | --- | --- | --- | --- |
| many tables | F7 | Queries of 130 tables are repeated. | `20e53fe` to `0e30525` | **Following stopped for good,** from about 70 tables. That also failed or cut short three of the scripts below. [Fixed](bugs/following-stopped-at-a-hundred-tables.md) in `0e30525`, which goes on with 600 too. |
| harm | F14 | 14 migrations through a node, of tables that were published unasked. | `472425d`, `053f9c0` | **Three got `55000`:** those that first renamed the table or its key. None does after `44fbd75`. |
| odd sessions | F4, F5, F15 | Temporary views, hidden writes, cancelling, isolation levels, 51 conditions with odd literals, the clock, and a paused follower's locks. | all four | **A table that hid another for milliseconds left its row in a kept result.** [Fixed](bugs/a-result-was-kept-from-a-table-that-briefly-hid-another.md). Dropping a key straight in PostgreSQL fails updates for 0.16 s, which is a known issue. |
| kept rows | F2, F3, F15 | 106 queries of partitions, views, policies and odd keys, after every three writes, on PostgreSQL 13, 15 and 18. | `472425d`, `053f9c0` | 800,000 reads agreed, four fifths of them kept |
| roles and settings | F5, F15 | Twin sessions change roles, paths, settings and transactions at random. | `472425d` to `053f9c0` | One of 70,000 requests differed: PostgreSQL's own prepared plan had kept a `quote_ident` from before a change of `quote_all_identifiers`. That call was then left out. |
| migrations and grants | F4, F6 | 36 kinds, through a node and straight. Nine kinds of commit, each seen by six routes before a kept read. | `472425d`; in part `20e53fe`, `053f9c0` | None was wrong, and no session went back |
| odd tables | F6, F8 | 72 tables with odd types, values, names and keys; on `20e53fe`, in halves and on 18 too. | `20e53fe` to `0e30525` | None was wrong |
| pools | E9, F2, F4 | Three stores and two cache nodes are killed, paused and cut off, in both modes. | `472425d` to `053f9c0` | None of 740,000 reads was stale, through 62 faults |
| the clock and rankings | Q2, Q8 | 42 queries against PostgreSQL at the reader's own `now()`, with ties, deleted first rows, memos and faults. | `472425d` to `053f9c0` | 44,000 reads agreed |
| tokens | E8, E14 | A directory and a token of `bbb366f`, and edited tokens. Then waiters for a replaced row, time zones, and `TRUNCATE` of 40,000 rows beside hits. | `472425d` to `053f9c0` | **An edited token moved `now()` by 280 s.** It now [can by half a second](bugs/an-edited-token-moved-now.md). |
| vouchers | B15, O4 | Of two nodes that have the newest writes, one returns beside a lagging third, with its own disk, an old one, half of one or none: 12 stories. | `20e53fe`; two on `053f9c0` | It went on only with its own log, and lost nothing. On `472425d`, which has no vouchers, it always waited. |
| parcels | B2, O6 | Three nodes lose their disks in turn, with kills soon after, splits and index builds. | `20e53fe`, `0e30525` | The table and caches agreed after 17 empty disks, 51 kills and 11 splits |
| overload | L4 | `tributary bench overload --by requests`, for 12 s. | `20e53fe` | No answer was wrong, and none was refused |

**Changed tests.** Each change to an existing test was read against its diff. One was less strict: `871c1e0` cut the history check's automatic shapes from five constants to two. The five are back.
The test of tokens' times follows its narrower promise.

**Not checked:** failovers, `--exclude`, the limits on automatic copies, E17's times, overload by writes or connections, and release builds. No run confirmed that a subplan was shared, and every run was short.

## Pooling, watches, excerpts, helpings and the tempo

**One promise failed on the last code, `57beee6`: with a small pool, statements outlive their timeout.** No history had a wrong answer or a lost write.

The histories are of optimised builds. A run had six or eight cores, on a machine with a load of 20 to 130. *Outside* is the second checker, whose faults overlap and include power cuts.
*Ballast* is `--ballast 5000` with a storage cache of 256 KiB.

| commit | tool | seed | nodes | seconds | faults and options | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| the tempo, unmerged | history | 80001 | 3 | 20 | `--thrifty --rush --joins` | kept |
| helpings, unmerged | history | 80002 | 3 | 20 | `--thrifty --rush --joins --traps sum` | kept |
| | history | 80003 | 3 | 20 | `restart-beside-dead` | kept |
| `3139da5` | outside | 82001 | 3, 5, 12 | 40 | all; on five nodes with `--thrift always` | all three kept |
| | history | 81001 | 3 | 25 | `--secure --backups --foreign-keys --migrations` | kept |
| | | | 3 | 20 | `storm`, and `resume`, with `--locks` | both kept |
| | | | 5 | 20 | `crash-beside-dead` | kept |
| | | | 5, 12 | 20 | `--thrifty --joins`, ballast | both kept |
| | | | 12 | 20 | `--thrifty --rush --joins` | kept |
| | | | 17 | 15 | `delay` | kept |
| | | | 3 | 25 | `--follow --kept --pool 8 --joins` | kept |
| | | | 3 | 15 | `autoscale`, `--follow --kept` | kept |
| | | | 5 | 20 | `migrate`, `--follow --kept --pool 8 --foreign-keys` | kept |
| | | | 12 | 20 | `--follow --kept`, twice | **Heals, Enough.** Kept results answered 67 and 21 reads, of the 200 needed, so the final reads were not made. No answer was wrong. |
| | | | 3 | 25 | `--thrifty --rush --joins --traps` | kept |
| | | | 5 | 25 | `--rush --joins --migrations --locks` | kept |
| `8d9f532` | outside | 82002 | 3, 5, 12 | 40 | all; on five nodes with `--thrift always` | all three kept |
| `8d9f532`, and again `57beee6` | history | 81002 | 3 | 25 | `--thrifty --rush --joins --traps` | kept |
| | | | 5 | 25 | `--rush --joins --migrations --locks` | kept |
| | | | 5 | 20 | `--thrifty --joins`, ballast | kept |
| | | | 12 | 20 | `--thrifty --rush --joins` | kept |
| | | | 3 | 25 | `--follow --kept --pool 8 --joins` | **Deadline, on both.** During `empty-disk-lagging`, statements ended up to 3.0 and 4.5 s late. |
| | | | 5 | 20 | `migrate`, `--follow --kept --pool 8 --foreign-keys` | kept |
| | | | 12 | 20 | `--follow --kept`, and `--follow --pool 8 --joins` | both kept |
| `57beee6` | history | 81002 | 3 | 25 | `--follow --kept --joins` | kept, at most 0.5 s late |

The last row is the failed run without its pool, so the lateness probably comes from waiting for backends. Its cause was not traced, and it is [a known issue](../docs/known-issues.md#late-errors).
`57beee6` differs from `8d9f532` only in which statements pin a session. Nothing was changed for the two failures on twelve nodes, and their seed was not run on later code.

### Aimed by hand

| aim | promises | what was done | outcome |
| --- | --- | --- | --- |
| pooling | F8, F16 | 67 stories of settings, roles, statements, locks, temporary tables and sequences, straight on PostgreSQL and through two backends that three other sessions take between steps. | Before the merge, **another session saw a temporary table made under `EXPLAIN ANALYZE`.** A setting named with `U&"…"` was lost. `3a07b90` fixes both. **On `57beee6` three stories still get `55000` from a first `currval` or `lastval`.** `isn_weak(true)` was lost in three runs of four, and is not fixed. A story can miss a defect: the table's leak did not show on `3139da5` or `8d9f532`, which lack its fix. |
| watches | W1 | Listeners read only when told to. Bursts of writes race with kills, pauses, cuts, evictions, migrations and a dropped slot. Then each last reading is held against PostgreSQL. | None was left behind after 55 bursts and 13,000 notifications, in both modes, before the merge |
| failover | F2, F7 | A standby that lacks the last commits is promoted, under a pool, a cache and a kept result. | Before the merge, writes resumed in 0.4 s. Old sessions ended, no read showed a lost commit, and both were served again. |
| `--exclude` | F14 | A table is excluded before it is read, and two while they are served. One is included again. | None stayed published or was served, and the first was on no node's disk |
| `SET ROLE` | S6 | Twelve stories, with savepoints, prepared statements, and roles that are dropped or lowered. | None gained a right. The first run failed by the script's own mistake: only an administrator may name another login. |
| a lost shard | E5 | Of seven nodes, all three replicas of a shard die. 40 cached keys are read on each survivor. | On `3139da5` and on `c0c3872`, which has no excerpts, all 160 reads were served under `--thrift always`. By default 12 got `40001`, presumably for keys whose owners had died. With two nodes dead, all were served. |
| earlier scripts | B15, E9, F2 to F5, F15 | Kept rows, roles and settings, pools in both modes, and four stories of harmed disks. Those no longer demand that one of three heals alone, which went with vouchers. | All agreed on `3139da5` |
| watches, merged | W1 | The same with splits, on 5 and 12 thrifty nodes, and on three with a pool in front of a PostgreSQL. | None was left behind after 112 bursts, on `8d9f532` (5, 12) and `57beee6` (5, 3). **One more run failed:** in front of a PostgreSQL, a cache of a window is accepted but always relayed, and `WATCH` says that it does not exist. The script now leaves those out, as it does refused ones. |
| windows and recursion | Q1, Q2 | 79 queries with random frames, against PostgreSQL after every few writes. Only one could be cached. | 9,600 reads agreed, before the merge and on `8d9f532`. The failover, `--exclude` and `SET ROLE` passed again there. |

### The original scripts

Of 143, 135 exit with 0 on `3139da5`. Three or four ran at once on eight cores.

| script | why not | adapted copy |
| --- | --- | --- |
| o5, w13 | That commit has no `WATCH` and no `WITH RECURSIVE`. | |
| a2 | It does not expect the 503 that `/readyz` gives. | passes |
| t3 | It waits for a lock that its own other session holds. | not run |
| g3 | Its control query is cached automatically, and so is not listed as uncached. | passes with `--auto-cache off` |
| g9 | Its uncached read is cached automatically, so there is no wait to skip. | With `--auto-cache off` it **showed its defect once** (2.8 ms against 0.1), and not in two more runs, nor in nine on earlier builds. The cause is unknown. |
| k1, k5 | A busy node keeps too few of the keys that they read once. | Both pass with `--thrift never`. |

On `c0c3872`, g3, g9 and k1 break in the same way. k5 just passed its set-up there, and then lost a fifth of its keys.
On `8d9f532`, 137 exit with 0: o5 and w13 pass, and the other six break as before. They were not run on `57beee6`.

**Changed tests.** Each change to an existing test was read against its diff. None is less strict, but the tests of a crash beside a dead node among three went with that promise.
One new test was loosened before it was merged: `a_busy_node_asks_the_owner_of_a_key_whose_shard_is_gone` first allowed no refusal, and now allows under half as many as for unread keys, since the node owns some keys itself.

**Not checked:** a watcher's rights, pooling under passwords and TLS, leases on a really slow network, compression between machines, and builds with a profile. No run confirmed that helpings or excerpts were in use, and every run was short.

## The first fixes after `6b053e90`

An outside history check of `8a9a5fff` made about 225,000 reads and 19,500 writes under 225 faults, and found no acknowledged write lost. It saw reads go back through a pool 106 times (de1, hi10),
and 22 abandoned writes appear after they were found missing (what is left of hi3). Four statements ended 4 to 5 s late during packet resets, which was not traced. It was not repeated after the mends that followed.

The project's own history checks ran on that commit at a load of over 100 on 32 cores, and some 25 failed. Their histories break only Enough, Heals, Deadline, Resumes and Resident. All passed on `c8e286de`, on a quiet machine.
Two failures under that load had other causes:

- In three runs with `--follow`, one cache was still being copied or built after two minutes. That later failed CI, and is [ci1](bugs/ci1-a-name-used-again-cost-a-copy.md).
- `pgbench --initialize` got `40003` for its commit of 100,000 rows. The fix for hi3 can add a resend under overload, so it is not ruled out.

## The recorded applications

An outside check replayed six recorded applications through three nodes of `d72902ec` and of `6b053e90`, on PostgreSQL 15, with their data in memory. All ran on three cores, at a load of 70 to 185.
[The benchmarks](../docs/benchmarks.md#in-front-of-a-postgresql) have the savings. They leave out the cost of following, which was 21 to 55% of a core, against 18 to 46%.

- SQLAlchemy's pages waited 13 to 23 times as long as on PostgreSQL alone, against 1.5. With `monotonic_reads` off they waited 3.9 times as long, and PostgreSQL still did 3.4 times the work.
  The likely cause, from reading, is that each cached read of a transaction has PostgreSQL plan its query under a savepoint, to take its locks (ad10). No fix was built.
  Relaying every first read of a table would end the harm, and with it the savings of costly queries in transactions. It wants a comparison of the two costs.
- Redmine has tables with no key, whose queries are now relayed.
- In single runs of 4 s, TPC-B with eight clients made 2,900 transactions a second directly, 817 through `6b053e90` and 236 through `d72902ec`, where each statement's result is held for the caches.

## Nodes that crawl for a second

Two runs of the 77 fault tests each had one failure: `packet_loss` on the disk (Resident, Deadline), and `old_disks_under_the_sequencer` in memory (Resident). No answer was wrong.
In both, a cached read took 1.2 s while no fault was in force. Two or three nodes logged that they kept standing still, and answered a few calls meanwhile, while the others went on.
The runs had booked one core for each node, and the host took 3% of the CPU time around the second. A want of CPU is likely, but a stall of our own is not ruled out.

## The promises, after the last fixes

An outside checker ran 49 loads on three to seven nodes of `86f6d45b`, with about 1,700 faults, and judged 111,000 acknowledged writes and 350,000 reads. None was lost or wrong. Seven runs were flagged for faults of the checker's own, which were then mended.
Its three-minute form passed twice on `108cdf93`. It leaves out following, security, the tools, limits and overload.
In front of a PostgreSQL, five drivers made 290,000 calls through `86f6d45b` under 161 faults, with nothing lost, stale or hung. The bugs that these checks found came from reading the code and aiming at it.

## What the fixes cost

The main number fell by 17%, from 23,609 reads a second for each core on `6b053e90` (22,138 to 25,183) to 19,635 on `5e8e0c79` (19,182 to 20,795). Those are medians of three runs each, in turn, on 32 cores of an EPYC, built without a profile:
`tributary bench --generator-cores 14 --duration 15 --check-keys 3000`. The later build waited longer for the host's CPUs in each pair, which may overstate the fall. It was not traced to single fixes.

The same comparison of `123e1427` was inconclusive. In turn, `6b053e90` gave 0, 10,586 and 10,162, and `123e1427` gave 0, 12,087 and 7,369. Both first runs missed the limit on latency, and so scored 0.
The host was short of CPU, and the last release made under half of its earlier figure. No answer was stale or wrong.

## The schedule, pages, rounds and archives

An outside checker ran on three shared cores, at a load of 40 to 160, with the disks in memory. Each run took about a minute. It gained loads for writes that are made in rounds, for pages, and for
one write that all nodes read at once, and can give each node a clock of its own. It now also holds each read against what any earlier read has shown.

| build | runs | outcome |
| --- | --- | --- |
| `8825258c` | 15 with own tables, on 3 to 18 nodes, with few shards and many. 2 in front of a PostgreSQL. 4 history checks, in both modes. | Nothing was lost or wrong. One history check broke Deadline, by 1.2 s. |
| pages, before they were merged | 3 and 5 nodes: 245,000 reads of pages, and 24,000 patches | kept |
| the schedule, before it was merged | 5, 6 and 7 nodes with relays: 2.4 million reads that took their bound from a word | kept |
| `f414d513` | 6 with own tables, on 3 to 8 nodes. 2 in front of a PostgreSQL. 22 huge writes, against PostgreSQL's results. | Nothing was lost or wrong. One run did not recover in time on its full cores. In another, a statement ended 2.9 s after its timeout, and only two of its huge writes committed. |
| `0491b8a8`, with assertions | At idle priority, beside CI: 4 with own tables, and 1 in front of a PostgreSQL | Nothing was lost or wrong. On eight nodes, three statements ended late, and the run did not recover in time, though every node was up. Starvation is likely, but was not shown. |
| `fab89d25`, a release build | 1 in front of a PostgreSQL, with only five faults. The first 38 scripts of earlier bugs. | Kept, and only ad20 showed. The rest were stopped for want of time. One of them was that run on eight nodes, which had by then recovered once, in 17.5 s. |
| archives, before they were merged | 5 with kills, pauses, splits and restarts of all, of the nodes and of the archive | The changes added up to the tables, each batch was whole, and 25 restores matched. |

Seven of the runs on `8825258c`, and two of its history checks, were flagged for faults of the checker or its set-up, which were mended. For one, it took a session's reads of its own `local` commits for shown to all.
Two of those also starved at idle priority. Three other runs had `57014` from uncached reads that were too slow. The first run, on a slow disk, took 71 s to recover.

**The scripts of earlier bugs.** Of 396 on `8825258c`, 387 passed, two of them only once their set-up was put right. Nine showed their defects. Three others were not run.
Those that had put ten promises in doubt (B4, C3, F11, L5, O1, O11, O16, O25, Q2, S2) all passed, and all but one were run and passed again on `f414d513`. So those marks are gone.
Four defects that still showed had no known issue, and now have: a long row that takes other keys, a new role that ends kept results, a backfill, and a copy that begins again.

**What was found,** all of it by reading and then aiming:

| defect | shown by | fixed in |
| --- | --- | --- |
| `pg_stat_activity` showed the password of a `CREATE ROLE`. | a secure cluster | `aff7f6c9`, and checked |
| In front of a PostgreSQL, a transaction saw a table change under its lock. | 40 of 40 tries | `787f5a56`, and checked |
| On starved cores, each root of a deep tree found itself slow, and handed over: five times in 20 s. | a history check, where writes resumed after 2.75 s | `346ee6ce` |
| An archive joined two histories after an accepted loss, or after all disks were put back. A restore then had abandoned rows and lacked acknowledged ones. | 5 of 5 tries | `e9151153`, which only its author has run |

**The history check** now judges Pools with `--follow`, and by what reads have shown. It caught `nobody-waits` in 23 runs of 23, and with its new large writes `rounds-commit-apart` in 11 of 11.
With `--relays`, five nodes keep a schedule. That caught `released-when-announced` in only four runs of five, so no test demands it. Its three new fault tests were each run five times, and the one above failed once.
In CI the new verdict then blamed correct reads once, since it judged a read in a snapshot by its own time. That is mended in `a12835dd`.

## Lines of prepares, flat trees and cached ranks

The same outside checker ran on five shared cores, at a load of 50 to 210. It gained loads for hot rows across shards, and for cached windows, ranks and recursions beside their uncached twins.
Each node can have its own offset and jumps of the clock, but **not its own rate**.

| build | runs | outcome |
| --- | --- | --- |
| `e17cd425` | 3, 5, 7, 8, 17 and 18 nodes, the last two with the schedule. 3 and 5 in front of a PostgreSQL. | Nothing was lost or wrong. On eight nodes, one slow uncached read got `57014`. A run of pages was flagged for the checker's own faults. |
| `e17cd425` | An archive whose cluster went back to old disks or accepted a loss, five times. One under faults. | Each ended where the histories parted, so `e9151153` holds. |
| `e17cd425` | The 315 scripts of earlier bugs that take under 25 s. About 80 longer ones were not run. | 309 passed, five showed known issues, and t6 could not set itself up. |
| `b11627b0` | Pages on 3 nodes, and 18 nodes. 514 random caches of windows, ranks, recursions and rankings, against PostgreSQL. | Kept. All 27,944 reads agreed. |
| `1fac34e8`, `d484d52d` | 3 with lines of prepares, 1 with pages, 1 in front of a PostgreSQL. `kill_among_large_writes`, five times. | Kept. Writes resumed in 0.26 to 0.35 s. |
| `1fac34e8` | 123 of the scripts, and 71 on following and transactions, some in both. 1,033 random caches. | All 52,752 reads agreed. ke23 showed, and t6 still could not set itself up. gr8 showed with six scripts on four cores, and not alone. |
| `88f6aec4`, with assertions, beside CI | 3, 4, 5, 17 and 18 nodes. 3 in front of a PostgreSQL. 204 random caches, and 3,000 statements on unique formulas. | kept |
| `88f6aec4`, a release build, on three cores | 8 nodes. 5 in front of a PostgreSQL. | Nothing was lost or wrong. On eight, one uncached join got `57014`, as before. |
| unique formulas, before they were merged | 4,500 random writes and migrations against PostgreSQL, and nine racing writers | No duplicate, and no stale claim. |

**"Did not recover in time" was starvation.** On one core, the same five nodes fail that check before any fault: they ran for 38 s, and waited 1,275 s for the core. The check wants 200 rows updated through each node
in 2 s. On five cores those clusters recover in 3 to 11 s. The two earlier runs' own files are gone, so for them this is inferred.

| defect | found by | fixed by |
| --- | --- | --- |
| A replica that restarted while it took a snapshot in strands could install only the first strand. | reading | `537de3fb` |
| Every node panicked from the 16th rebuild of the sequencer, whose epoch no longer fitted a stamp. | reading | `c501d5ca` |
| The tests of 17 nodes had lost their relays when trees became flat. | reading | `827c8e6a` |
| `ON CONFLICT` goes by one unique index, where PostgreSQL goes by all that fit. | random statements | `71121123` |

**Next.**

1. Run 30 nodes or more. Among 18 a node is barred from its lease for only 120 ms, so `be6a6c5b` was read, and hardly run.
2. Run the longer scripts on a quiet machine, and mend t6's set-up.
3. `catches_an_old_announcement` had as few as 10 violations. Make the state that it needs, as was done for [the others](luck.md).
4. `a_flooded_table_is_detached_…` needs a writer that rests 60 ms to outrun the follower. Measure by how much it does on an idle machine.
5. Nothing here checked the sorting of `en_US` text, a rolling upgrade, or clocks that run at different rates. The first two were read.

## Before the release

The machine's load was 80 to 125 throughout, and the disks were in memory.

### The losses, leaks and wrong answers of `8c35c5ac`

Each script is that release's own, run on `88f6aec4` with default flags. The follower's role has the grant that the guide now asks for, but in ad29.

| bug | its script | its test |
| --- | --- | --- |
| fo22, a write on a former primary | passes | `follow/minorities.rs` |
| wa1, watchers that one write silenced | passes: told within 0.1 s, in 323 MiB | `sim/watchers.rs` |
| rh2, repeated ids | passes | `a_setval_goes_with_an_identitys_type_…` |
| qa5's timer | It had none. The timer is gone. | `sim/reopenings.rs` |
| rd2 and rd4, replies before a commit | both pass | `follow/completions.rs` |
| older views | not run, for want of a build of `6b053e90` | `backup/releases.rs` |
| ad29, an audit that was passed | passes | `follow/leaks.rs` |
| a waiter that acts on later rows | It had none. | `isolation/restarts.rs` |
| cl5, a write that is missing after a hang-up | **still shows** | `follow/losses.rs`, once the node has heard |

**cl5's script** learns of the commit on a direct connection, hangs up, and reads at once. [The argument](bugs/cl5-a-write-was-found-missing-after-a-lost-connection.md#why-the-rest-stays) that only a barrier for every hit could close that is sound.
It also claims that a client of the nodes alone cannot tell. That was tried 48 times on three nodes with the follower held up, and in half of those the hang-up never came. The client learned of the end by `txid_status`, an advisory lock,
a row's lock, a table's lock, a relayed read, or ending the backend. Its next cached read always had the write.

**Four that stay open lose, leak and falsify nothing.** In wa2, 5 of 12 keys are read uncached beside a row of 32 MB. In ad20 and ke23, a migration gets `55000` and is rolled back, and only after `--include`. gr8 sends reads to PostgreSQL, and did not show.

### A short join got `57014`

Work of over 3 ms moves to a thread that has a quarter of a worker's weight, and that offers its core ten times a millisecond. Its turns are timed by the wall clock, so waiting for the core counts as its own work.
On one core, a join of 30 ms took 0.3 s beside one spinning process and 0.8 s beside three. Beside eight, it got `57014` at its timeout of 2 s, three times of three. Eight nodes on three cores are that crowded: such a run now gave it to four inserts of 24,000 rows.
The original history is gone, so for that join the cause is inferred.

Nothing had happened, and no answer was wrong. It breaks only E3, which was marked for a starved node. Counting CPU time instead would give `40001` without end to a query that is too slow on a node that is always busy.

### Runs

*Twin* is a new outside checker. One writer makes small writes and some of tens of thousands of rows, and SQLite models each. Five processes read ten cached joins, lists and totals, on any node. Each read must be its query at a version
between the last that anyone was told of and the last that was sent. With `mirror-goes-stale` planted, 67,152 of 165,076 reads were wrong.

| build | runs | outcome |
| --- | --- | --- |
| `88f6aec4` | Every script of earlier bugs but m3, 95 of which take 25 s or more. | ad20, ke23, wa2 and gr9 showed, which are known. g9 took 0.15 ms against 0.07 for a wait. t6 passes, given four shards. |
| `88f6aec4` | 32 nodes on eight cores, twice: with stutters, pauses and hangs, and with kills, partitions and bad disks. | kept |
| `88f6aec4` | Twin on 5, 5 and 6 nodes, and on 3 in front of a PostgreSQL. Three runs had kills and pauses. | All 1.27 million reads were right. |
| the last changes, before they were merged | Twin five times, with pages, and with large writes taken by mirrors. Locks and foreign keys on 4 nodes. | All 1.2 million reads were right. Two inserts got `57014`, as above. |
| `ebd32294`, with assertions | Twin on 5 nodes, and on 3 in front of a PostgreSQL. Overlapping faults on 5. | kept |
| `ebd32294`, with assertions | Eleven caches that `8c35c5ac` had stored were read after a kill, an upgrade and writes of NaN. Four unique indexes of 300,000 rows were made beside writers, a split and a kill. | All 1,980 reads agreed with PostgreSQL. No claim was stale, and none of a sample was missing. |

**Two tests failed by races,** among 502 that ran once at a load of 100. A node noted that its witness was refused only after the client had been told, which `fc357dc7` mends. The other was [the test's own](changed-tests.md#the-last-changes).

### The last build

`f1090a84`, a release build without a profile. The load was 70 to 150, and a run had four to eight cores. **No write was lost, and no answer was wrong. Two of the thirteen runs under faults were flagged.**

| runs | outcome |
| --- | --- |
| Overlapping faults on 3, 5 and 32 nodes, and stutters on 32 | kept |
| The same on 8 nodes, on seven cores that compilers shared | **E3 and E7.** Two large inserts got `57014`. With every node up, the check's update of 200 rows kept passing 2 s, so it saw no recovery in 75 s. |
| That seed again, on eight cores of its own | Kept, with recoveries of 24 and 17 s. On shared cores `1ebdde83` took 60 s. So starvation is likely, as before. |
| The history check on 5 thrifty nodes with every trap, and on 17 with relays | kept |
| The same with `--follow --kept --joins` | **Errors.** In a storm, four reads on one node got `40003`. |
| In front of a PostgreSQL, 3 and 5 nodes under ten faults each | kept |
| Twin on 5 nodes and in front of a PostgreSQL, both under faults, and on 4 without | All 872,000 reads were right. |
| The upgrade with NaN, and the unique indexes | as above |
| 398 scripts of earlier bugs, which is all but m3 and s3 | 393 passed. ad20, ke23, wa2 and gr9 showed, which are known. g9 found no wait to skip. |
| `kept_results_and_a_kill`, four times | Kept. Its 200 hits came after 0.3 to 12 s, of the 40 allowed. On an earlier build one took 25 s. |
| One client's relayed transactions for 40 s, on three cores with the nodes | `ebd32294` stood aside as slow, and lacked its lease in 61 of 80 looks. This build had it in all 160. |
| `tributary demo`, for 40 s | It served, and removed its data. |

**The reads that got `40003`** were answered after 1.8 s, about when their node counted as cut off. By reading, a read has no witness while its node has a lease and results do not wait, so it passes for a write.
If the lease has ended when its reply comes, [nothing confirms it](bugs/fo22-a-cut-off-node-wrote-to-a-former-primary.md), and the session ends. That errs on the safe side, and E3 allows the code. It was not provoked again, and is a known issue.
Calling a witness for every read would close it, at a cost to PostgreSQL in good health.

**Not checked:** the build with a profile, `scripts/demo`'s own build, a rolling upgrade, and clocks that run at different rates.

**Next.** Give a starved statement `40001`, by timing its turns in CPU only while the node is short of cores. Demand a kept hit after each fault, once cheap reads can be made to be served.
