# qc9: a dump failed if another table was dropped just then

**Who found it.** An outside test of the operator's tools.

**How it showed.** Beside a client that kept dropping a scratch table, `pg_dump -t t` sometimes failed at its `LOCK` with `no replica of shard 1 can be read`.

**Cause.** `LOCK` freezes every table at the transaction's epoch. A replica refused the whole if any of them had been dropped since, or emptied by a large `TRUNCATE`.

**Fix.** It freezes the rest, and refuses only the pages of such a table, with `40001`. A backup needs every table, so it still tries a newer epoch.

**Test.** `a_table_is_locked_and_kept_although_another_has_just_been_dropped_or_emptied`, in `node`'s `backup/exports.rs`.

**Cost.** A dump that includes the dropped table now fails at its `COPY`, and not at its `LOCK`. In PostgreSQL it fails at the `LOCK`.
