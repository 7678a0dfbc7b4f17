# The checks of the promises

Every run of a checker since `cad0be8`, the failed ones too. [The list of promises](../docs/promises.md) has the verdicts that follow from them,
and [the history check's page](../docs/history-check.md#what-has-run) has the runs before.

*History* is the [history check](../docs/history-check.md), with `--fault mixed` unless another is named, and no slack. *Outside* is an outside checker, which is not in this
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

## `cad0be8`, under the new traps and faults

The same build. These runs are meant to fail: they show that the check now catches those bugs. The traps were still being written.

| tool | seed | nodes | seconds | options | load | verdict |
| --- | --- | --- | --- | --- | --- | --- |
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
| history | 1 | 12 | 20 | `--shards 4 --fault old-disks` | 42 | **Heals, Enough** |

In the first run with `--backups`, one `tributary restore` failed with "the peer could not be reached". It had been started as soon as `tributary init` returned.
A node begins to serve backups a little after that, and the command asks its first question only once. The cause is from reading the code; the failure was seen once.
