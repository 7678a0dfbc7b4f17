# A node's own statements failed, held up or outlasted a client's query (ke2, ke3, ke21, dr7)

- **Found by:** an outside review of kept results, and a test of clients (dr7).
- **How it showed:** a query of 1 ms timed out at each call, or scanned a million rows. A read waited for a partition that it did not need. A fill deadlocked with a migration.
- **Cause:** the scout had no bound, locked tables in its own order, and shared the query's fate. Its failures were not remembered.
- **Fix:** the next value to cross the clock is found by an index, or the query is relayed. The query is parsed first, which takes its locks in its own order.
  The scout has 5 ms for a lock and 100 ms in all, inside a savepoint, and a study's questions have limits too. A timeout reaches the client only if its own query met it.
  A shape rests after one failure of ours, or once its fills have lost half a second. The scout cannot run after the query, since it would then miss a row that was deleted in between.
- **Test:** `follow/kept/manners.rs`.
- **Cost:** a fill by an indexed column takes PostgreSQL's backend 2.7 to 3.7 ms of CPU, against 2.7 to 3.4 before (medians of 40, three runs each in turn, by its `schedstat`, on a busy machine). Hits are unchanged. A large table whose compared column has no index is relayed, unless an equality narrows it.
