# What relaying `BEGIN` broke or missed

Covers fb1 to fb10.

**Who found it.** A test of the fixes for [re6](re6-transactions-were-not-postgresqls.md) and [ad11](ad11-a-simple-query-committed-by-halves.md). They had caused fb1, fb2 and fb6 to fb9.

| id | how it showed, and why | fix |
| --- | --- | --- |
| fb6 | Under `max_staleness`, a `COMMIT` was acknowledged after PostgreSQL had died with its `NOTIFY`. The transaction was judged empty by its words. | It outlives PostgreSQL only if that completed nothing in it but `BEGIN`, and no edit of a cache is put off. |
| fb7 | Such a session hung at `BEGIN` while PostgreSQL was paused. | It first sends an empty batch, which it gives up with the lease. A pause that begins between the two still holds it. |
| fb1 | A transaction of cached reads was ended as idle, since PostgreSQL heard nothing. | A read sends that batch too, after 10 ms of silence. So that timeout can come 10 ms early. |
| fb3 | A read that had waited for a lock missed its holder's commit. | Taking a lock raises the session's floor, unless it allows older answers. |
| fb4 | A partition was not locked, since only the planner does that. | A kept query is planned too. A later one, of another partition, took no lock, so each such read now takes that round trip (`each_kept_read_of_a_transaction_locks_its_partition`). |
| fb2 | `DROP CACHE c; ALTER TABLE t SET UNLOGGED` failed, since the drop was put off. | A table is spared if the transaction has dropped all its caches. |
| fb9 | A wrong `CREATE CACHE` after a `CREATE TABLE` in one text only warned. | A missing table or column fails the text. What only Tributary refuses is still a warning at the commit. |
| fb8 | Messages that waited for their turn were dropped when the client left. | The end of its input counts only once they have run. |
| fb10 | A translated query that failed stayed as the unnamed statement. | That is closed before its next use. |
| fb5 | A last `CALL` or `LOCK` ran outside the text's transaction. | It gets our `BEGIN` too. **Open:** a syntax error after the text's own `COMMIT` keeps what that committed. PostgreSQL could check the whole text only by logging an error. |

**Test.** `crates/tributary/tests/process/follow/ownership.rs`, and for fb2 `harmless.rs`: `a_table_is_unpublished_when_its_last_cache_has_been_dropped`. That one had shown fb2, and was
weakened when the fix for ad11 landed. It is as it was again.

**Cost.** In a transaction, the first read of each table waits for the caches, and a read after a pause takes a round trip. Neither was measured.
