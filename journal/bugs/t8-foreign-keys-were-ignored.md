# Foreign keys were accepted and then ignored (t8, and the first part of q12)

**How it showed.** Orphans were stored, `ON DELETE CASCADE` and `SET NULL` did nothing, `TRUNCATE` emptied a table that others referred to, and
`pg_constraint` called every key valid. The only sign was a warning at the declaration.

**Cause.** A key was only a `Declaration` in the catalog, which no write read.

**Fix.** A write that a key has a say in is drafted, and `query/src/write/enforce.rs` adds its actions and checks to the same write. Races are
decided at the parent's shard, as invariant 10 of ARCHITECTURE.md says. Checking for children at the commit instead would have locked and scanned
every shard of the child's table, and a stored count of children would have needed a backfill and a write for each child's delete.
Deferred checks are steps of their transaction. `ADD FOREIGN KEY` is always a migration, since otherwise a delete could cascade along a key
that then fails its check. `DISABLE TRIGGER ALL` now works, because Rails's fixtures had relied on there being nothing to disable.
Keys that older versions stored have no `Rules`, and stay unenforced with a warning.

**Test.** `crates/sim/tests/sim/foreign_keys.rs` (statements) and `orphans.rs` (races, a hot parent, faults);
`rows_need_their_parents_by_the_end_of_their_copy_or_batch` in `crates/query/tests/query/copy.rs`;
`a_foreign_key_is_enforced_after_a_restore` and `a_backup_of_every_earlier_format_restores` in `crates/node/tests/backup/`.

**Cost.** A child's insert reads its parent first and usually spans two shards. A parent's delete searches for children. `COPY` in batches
into a child's table sends one batch at a time. Adding a key holds up writes to both tables, and refuses open transactions that wrote them.
Tables without keys pay nothing. The shards' log and the peer protocol have two new variants, and the catalog and backups one, which older
versions cannot read. Older directories and backups open as they are.
