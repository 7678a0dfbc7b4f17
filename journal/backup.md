# Backing up one epoch, for as long as it takes

**Problem.** A shard reads the past from undo, which lasts about five seconds under writes. So
`COPY … TO` in a read-only transaction is refused as too old on any database worth backing up.

**Options** (reasoned).

- *Hold undo for the backup.* Memory grows with the writes, and every page walks all of it.
- *Copy fuzzily, then replay the change log.* The log has the changes of sources, not of tables.
- *A marker through Raft.* An epoch is no single position: a transaction is visible before its outcome is logged.
- *Freeze.* Chosen. A replica takes a store snapshot, and at once copies the undo and the committed
  prepares that any read at that epoch would apply. The epoch is milliseconds old, so that is little.

Every replica freezes, not one per shard. They give the same rows in the same order, so the command
fails over in the middle of a table. The price is that every node keeps overwritten rows meanwhile.
The epoch is asked of the sequencer's log, since the node that is asked may be behind.

**Restoring** writes rows through the ordinary path, so any layout can take them. The catalog was at first
stored as it is, not as SQL: there is no printer for expressions, and a table's dropped columns and
hidden keys would not survive one. That has two costs. A backup needed the version that wrote it
([no longer](export.md)), and it needs a cluster in which no id has been used.

Tables are staged hidden and without constraints, and one swap reveals them. Loads skip rows that are
there, which makes an unknown outcome and an interrupted restore the same easy case. Two hazards were
found by reasoning. Another backup of the same schema could have completed a half-done restore, so the
staged names hold the backup's id. A load that timed out could arrive after the end and bring back a
deleted row, so the swap raises each table's revision.

Leaving out the undo, or the committed prepares, was tried: the test of quick backups then found a
total that was off by one, each time.

**Measured** once, in a development build on an overloaded machine: the demo's 2.7 million rows (105 MB)
were backed up under its traffic in 2.3 s, and restored on four nodes in 47 s with caches.

**Import** reads `pg_catalog` instead of running `pg_dump`, whose version must match the server's and
whose output adds primary keys last, too late to shard by them. It keeps no list of what is supported,
which would go stale: it offers each definition and reports the refusal. Its test found that `OWNED BY`
is only taken by `ALTER SEQUENCE`, which had cost every `serial` its default, and that the default of
an enum stored as text still named the enum.
