# Writes were acknowledged into a table that was dropped or renamed (co1, co2, co3, co4, co16)

**Found by** an outside review of schema changes.

**How it showed.** A job renamed a table, read it and dropped it. With no fault, a tenth of the acknowledged rows were never read (co3). Rows were also lost if a shard
was cut off (co1, co2, co4), or the `RENAME` was cancelled (co16).

**Cause.** Lone DDL swapped the catalog first. The fence that followed held back only its own session, skipped lost shards, gave up with a warning, and was missing for `DROP`.

**Fix.** Such DDL is a migration: it takes the lease, fences every shard or fails, and then swaps. It is chosen by what it does to the catalog (`reshapes` in
`gateway/src/session/ddl.rs`), and not by its syntax, so `DROP TYPE … CASCADE` counts too. A statement that checks older rows stays as it was: nobody sees what it adds until
it has fenced. The fences that searching writes made after a change are deleted. A lease is not asked for while a shard lacks a majority, so DDL that cannot end blocks no writer.

**Test.** The first three of `crates/node/tests/migrations/fences.rs`, which failed before. `a_lost_shard_holds_up_no_lone_change_of_columns…` demanded the unsafe behaviour. Its replacement
expects a refusal, and that writes, searches and `DROP ROLE` go on meanwhile.

**Cost.** Such DDL needs every shard, and gets `40001` after 15 s without one. It changes the catalog twice, and the table's writers wait in between. The time is unmeasured.
