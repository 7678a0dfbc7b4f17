# Migrations through a node failed, or held their locks longer (ke4, ke5, ke6, ke7, ke15, ke16, fo15, re11, re12, dr8, part of ad20)

- **Found by:** outside reviews of kept results, following and rights, and a test of clients (dr8).
- **How it showed:** with a table published unasked, a migration got 55000 or 42P10 if it named only a parent, had locked the table, added a generated column, was prepared, or ran in a routine.
  The app's own updates failed at its commit. Each rename waited 1.2 s for the client's own lock, and a cancellation meanwhile was lost.
- **Cause:** a node guessed from words, and unpublished over another connection, which neither sees what the transaction has done nor gets past its locks.
- **Fix:** each `ALTER` and `DROP` is parsed (`sql/src/threat.rs`), and PostgreSQL's catalog says which published tables it threatens (`follow/src/sql/threatened.sql`).
  The client's session is asked, and unpublishes them inside its own transaction. The follower lists the routines that may alter tables, and a call of one is judged by its body.
  What is put together as it runs spares all of the sender's tables. In the middle of a batch, another connection is still used.
  Retrying after PostgreSQL's error was not chosen: a procedure may have committed, and a transaction would need a savepoint for each statement.
  Not seen: DDL in a trigger, or past a text's first 256 KiB.
- **Test:** `follow/sparing.rs`, and the unit tests of `relay/commands.rs`. Generated columns need PostgreSQL 18, where only the scripts of ke7 and re12 were run.
- **Cost:** each relayed statement is searched for two words, now queries too. An `ALTER TABLE` in a transaction takes one more round trip.
