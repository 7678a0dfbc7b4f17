# A read of one row ran its whole query (cl1)

- **Found by:** an outside review of clients.
- **How it showed:** asyncpg's `fetchrow` over a large table timed out at each call.
- **Cause:** a fill asked for all rows, whatever the limit in the client's `Execute`.
- **Fix:** the fill has the same limit, which is part of the result's key. Relaying all such reads would have cost `fetchrow` every hit.
- **Test:** `a_fill_computes_no_more_rows_than_were_asked_for`.
- **Cost:** four bytes in each key. The same query under two limits has two results.
