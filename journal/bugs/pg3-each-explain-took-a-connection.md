# Each `EXPLAIN` took another of PostgreSQL's connections (pg3)

- **Found by:** an outside test of clients.
- **How it showed:** 20 clients that explained uncached queries filled `max_connections = 40`.
- **Cause:** the reason why a query is not cached comes from a survey of the catalogs, and each survey opened a connection, with no limit.
- **Fix:** a node makes one such survey at a time, for `EXPLAIN`, `CREATE CACHE` and the reports alike. An `EXPLAIN` that has waited 1.5 s leaves out the reason.
- **Test:** `explanations_share_one_connection`, which saw 23 connections without the fix.
- **Cost:** concurrent plain `EXPLAIN`s queue.
