# Changing what is stored

**Problem.** The working types were the disk format, so none could change. Fixes kept old variants in enums, padded short records, and hid state in strings, and no test opened a directory
that another build wrote. `bbb366f` is the last commit that worked so.

A conversion is harder than it looks. Each node converts alone. Its replicas stand at different points of one log, whose last entries may be acknowledged, or may yet be overwritten, and no node can tell which.
A node may also return weeks later with its old directory.

| option | why not |
| --- | --- |
| Demand a clean stop | A killed cluster could not be upgraded, nor could a replica that was behind. |
| Apply the tail with a frozen copy of the old machine | That is most of `value` and `shard`, some 14,000 lines. And entries past the known commit must not be applied. |
| Elect first, and have the others take snapshots | It copies the whole store, and the leader still has to apply its tail. |
| Refuse a tail whose meaning has changed | Whether a write was too costly cannot be told without its old prices. Any table with a regular expression in a `CHECK` would be refused. |
| **Convert the state and the entries, and have each entry name its rules** | Chosen. |

**The rule.** Applying a converted entry to a converted state must give the conversion of what the old build made of the two. `crates/migrate/tests/stages/` has one real log of each release,
beside that release's store at three times. The test converts each, applies the log to the first two, and compares their bytes with the third.

**What stays outside the migration.** Old rules do: about twenty conditions on `Rules`, in `value`, the shard's machine and the ledger. They are a line each, and moving them would take the 14,000 lines above. The old
variants, the flag in each shard, the entry that marked an upgrade and the padding of short records are gone. Rules can be deleted together with the last format that has them.

**The catalog** is stored as deltas, and a delta of strings cannot become a delta of fields without its base. So the migration follows the frozen catalog from version to version, converts each whole, and takes
differences. Which of two rival deltas wins depends on votes and clocks, so it rehearses the log on the working ledger. The sequencer's applied entries have no base left, and are discarded.
A shard's are converted, since a replica that was a few entries behind would otherwise need a snapshot of all its rows.

**By name, or by hand.** Conversions by hand break at compile time, but there are 150 types. Recoding through MessagePack, by the names of fields and variants, takes no code, and survives new variants.
A test makes a value of every old variant and converts it, and two files pin the shapes of the old and the current types.

**Surviving a kill.** All is converted in memory first, so a failure leaves the data as it was. The label then says format 9 and `migrating_from`, which keeps old builds out. Each later write shows by itself that it has been made.

## What we got wrong

- **A log that does not meet its state is not always dropped.** We emptied such entries, since opening the replica discards them. But after a kill the store may lack a recent split. The parent then makes it again, and
  the child takes its old log, whose writes would have been gone. Every fixture and every upgrade under load passed. Comparing bytes with the release's own found it.
- **A group's log in one atomic write.** It passed every test. But `raft-engine` reads and checks a whole write to get at one entry, and caches only the last. A leader that fed a late replica from two such writes of 30 MB would
  read one of them for every 32 entries (*reasoned*, from the library's source). The log now goes to a shelf in one write, and comes back in writes of 1 MiB.
- **A whole catalog for each stored delta.** After 2,000 DDL statements a conversion took 7.6 s in a debug build, and it grew with their square. Stored frames now keep an outline of their deltas, and the last has the rest.
- **Counters of bytes.** A record or a frame has another size in the new encoding, so running totals differed for good between a replica that applied an entry before the upgrade and one that did after. A shard counts an old
  entry's record at its old size. The sequencer now counts from mark to mark, and so forgets.
- **Remembered errors** gained fields. An old entry's error is stored without them.
- **Two things still differ for up to a minute:** the sequencer's frames from before the upgrade, and the notes of aborts that `cad0be8` did not write. Both are trimmed. Leaving those notes out on every replica would
  make the bytes equal, but only by knowing less.

## What it takes

Each once, in a debug build on three shared cores.

| directory of `bbb366f` | conversion |
| --- | --- |
| a fixture | 0.03 to 0.08 s |
| 8 million rows in 531 MB, and 291 MB of log | 6.2 s, and 510 MiB at the peak |
| stopped after making 1,000 tables and 1,000 caches | 1.4 s |
| killed after making 300 of each, before the store was saved | 11 s |
| the same with 1,000 of each, before definitions were bound again in the conversion | 74 s, with other tests on those cores |

The last two are the weak case. Each statement that is only in the log costs one conversion of the whole catalog, since another replica may take that entry by itself. A clean stop leaves none.
The store is read once, whole, but only to find keys of over 4 KiB.

Three real nodes of each release were also killed under load, in a split, with transfers, DDL and `UNIQUE` inserts under way, and one node already behind. The new build was then killed six times as it started, or the third
node came back only after the others had gone on. In five such runs no acknowledged write was missing, and every cache agreed with its table. In the three whose stores were compared, every row and entry was the same on all nodes.

## Who tried to break it

Someone who had not written it had both releases write new directories, and opened those.

- **A schema of some 30 views**, with renames, swaps of names, enums, foreign keys, long keys, and sequences after `setval` and `RESTART`. Each relation, sequence and 42 further statements were compared on the release, the upgraded
  node, its dump in PostgreSQL 15, and the release's backup once restored. Old tokens were taken.
- **Eleven clusters of 1, 3 and 5 nodes, killed under load** amid migrations, checks of rows, backfills and `TRUNCATE`, just after a split or a drain was asked for, or a disk was wiped, or with one node behind. The new build was
  killed twice as it started, and the node that was behind returned only after a `resume`. Nothing was lost, and every cache and `UNIQUE` agreed with its table.
- **Following**, with DDL in PostgreSQL during the upgrade; **an accepted loss** just before it; **a full disk**, with six amounts of room; and 13 kinds of damage.

That found three faults, each of which now has a test.

- [Sequences of `cad0be8` were dumped at their start](bugs/an-upgrade-showed-old-sequences-at-their-start.md).
- **Texts were bound under the rules that happened to be in force:** an entry's for a catalog in the log, and the latest for one in the store. So a view with a spelling that is now refused could be dumped
  from one node, and was lost on another. They are always bound as `bbb366f` did.
- **A log was converted although its store was missing**, as when a volume is not mounted. That blanks the sequencer's entries, and the store could not be put back. It now counts as damage.

One is left. `cad0be8` replaced a renamed table in a view's text by a subquery, and kept a column's `public.t.id`. Such a view works, but PostgreSQL refuses its dump.
