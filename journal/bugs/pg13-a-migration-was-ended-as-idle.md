# A migration was ended as idle while the node waited (pg13), and two can deadlock (pg2, open)

- **Found by:** an outside test of clients.
- **How it showed:** beside an `ANALYZE`, a migration with `idle_in_transaction_session_timeout` lost its connection.
- **Cause:** a connection of Tributary's waited for the table's lock, in order to unpublish it, and the session had nothing to do.
- **Fix:** the session itself first waits for that lock, and lets it go (`await_locks`). Its own timeouts and cancellations then apply. Above `READ COMMITTED` it is not asked, and nothing has changed.
- **Test:** `a_migration_that_waits_for_its_table_is_not_idle`.
- **Cost:** one more round trip for such a statement.

**pg2.** A transaction that has locked a table and then takes its key must unpublish it itself, and PostgreSQL keeps the publication locked until it ends. A second such migration waits, and the two can deadlock.
Nothing was built. Unpublishing at the first lock is [fh10](fh9-a-tables-owner-could-not-unpublish-it.md), and dropping the publication has every table copied again.
A publication for each table would end it, but a stream can name only those that existed at the place where it starts, so each new table would need a new slot.
