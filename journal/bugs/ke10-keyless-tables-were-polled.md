# Polling tables with no key harmed PostgreSQL (ke10, ke11, ke17)

- **Found by:** an outside review of kept results.
- **How it showed:** the app's `LOCK … NOWAIT` failed once in 200 times, a type with no binary form logged an error each second, and compressed values were read at 57 MB a second.
- **Cause:** a small table that could not be published was read whole at every cut.
- **Fix:** the polling is deleted, and such queries are relayed. 353c0625 is the last commit that has it.
  At first a study refused such a table by itself, which lasted ten minutes after it had got a key, and failed the random test of kept results in some orders. Now the watchlist refuses it. A stored `Glimpsed` reads as `Refused`.
- **Test:** `a_table_with_no_key_is_never_read_by_the_follower`.
- **Cost:** queries of such tables reach PostgreSQL, until the table has a key or `REPLICA IDENTITY FULL`.
