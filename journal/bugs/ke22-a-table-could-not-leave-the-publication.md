# A table that had lost its key could not leave the publication (ke22)

- **Found by:** an outside review of kept results.
- **How it showed:** beside an event trigger that audits DDL, its updates failed for good.
- **Cause:** the trigger named a table without its schema, which Tributary's `search_path` did not find, and nothing reported the failure. A vacuum or a concurrent index build kept a table in likewise.
- **Fix:** the statement runs with `public` on the path. Beside such a lock the publication is dropped, if the table's owner owns all of it. What is left raises `TributaryTableUnwritable`.
- **Test:** `a_table_that_cannot_be_updated_is_unpublished_or_else_reported`, and `…_is_freed_beside_a_concurrent_index_build`.
- **Cost:** a look at `pg_locks` for each table that leaves, in place of a wait of up to 100 ms. A dropped publication has every table copied again.
