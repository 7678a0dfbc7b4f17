# A way out, and a way up

**Problem.** `COPY … TO` built its whole result in memory, and failed at about a million rows.
`pg_dump` failed at its first query of the catalogs. And a backup restored only into the version that
wrote it. So there was no way to leave, and none to upgrade.

## `COPY TO`

The executor already made rows in batches, so the work was to let a scan outlive undo, which lasts five
seconds. [Backups](backup.md) had solved that by freezing every replica. That code moved down into
`shard/src/snapshot/`, and a scan now reads from it when its statement is a `COPY`. The other options
were to read as fast as possible into a file on the gateway, which needs disk and still fails on a large
table, and to read each page at the newest epoch, which is not one epoch.

`pg_dump` copies its last table hours after its snapshot began. It says `LOCK TABLE … IN ACCESS SHARE
MODE` early, to keep its tables from being dropped, so that statement is what freezes them. Freezing at
every `BEGIN READ ONLY` would have cost each such transaction a message to every node.

**Measured** once, in a development build on a busy machine, on three nodes: 4 million rows (363 MB) went
to a client that first stalled for 10 s, in 16 s in all, while 350 transfers a second changed the table.
The copy's balances summed to zero, and the gateway's memory went from 328 to 332 MiB.

## `pg_dump`

The alternative was a `tributary dump` command, which would have been less work and one more thing to
learn. The real one needed 24 more empty catalogs, `tableoid`, and dependencies, from which it orders
views. Three surprises:

- It runs a `WITH RECURSIVE` to find materialized views. There are none, and the recursion of nothing is
  nothing. So over the catalogs the first term runs, and fails with `0A000` if it finds a row.
- It restores with an empty `search_path`, which would break every view and default, since we keep them
  as written. But it asks the server which path to write, and ours tells it `public`.
- A view outlives a rename, and its text did not. The text is now reworded when its table is altered.

## Backups across versions

The file held the catalog as the program had it, plans included, so any change to the planner broke it.

- *SQL text* depends on nothing, and was the first plan. But old backups have views whose text names
  columns that were since renamed, and `*` as it was then. Binding that again gives another view.
- *A self-describing encoding* survives new fields, but not a change of structure, and cannot read the
  backups that exist.
- *Types of the backup's own.* Chosen (`backup/src/format/`). They hold only what users defined, and rows
  have their own codec. Plans and sources are made afresh.

Bound expressions and queries are still shared with the program, and may only gain variants at the end.
That is the weak point: only a test holds it, by restoring one committed backup of each format and
comparing about thirty answers with those of a cluster that ran the same script.
