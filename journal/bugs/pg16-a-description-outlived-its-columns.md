# A description outlived its columns (pg9, pg15, pg16)

- **Found by:** an outside test of clients.
- **How it showed:** clients described a statement while a migration was open, and sent its values afterwards. After `ADD COLUMN` their sessions were ended (pg9).
  After a change of type, asyncpg read 200 as 1128792064 (pg16). And `now()` changed after a `Flush` (pg15).
- **Cause:** a node answered part of a transaction without beginning it in PostgreSQL. asyncpg parses the statement again, which made the node forget what it had told.
- **Fix:** outside `BEGIN`, a kept description is given only together with its rows, and a read of the clock is relayed at a `Flush`. A repeated `Parse` keeps the types and columns that were told.
- **Tried:** relaying every description at a `Flush`. That took all hits from such drivers, which `closes_and_flushes_keep_no_read_from_its_cache` forbids.
  So a cache still describes without a lock. It also answers while a migration is open, but a session that is between the two steps at the commit is ended with `0A000`.
- **Test:** `a_description_ahead_of_its_values_waits_for_a_migration`, `no_rows_of_a_new_type_follow_the_description_of_an_old_one` and `a_read_of_the_clock_at_a_flush_begins_its_transaction`.
- **Cost:** a client that waits for each description at a `Flush` gets no kept results outside `BEGIN`. One that sends `Sync` there pays two round trips for each.
