# Watchers were neither told nor ended (co10, co11, co12, co13, nb6)

**Found by** an outside review of watches, and nb6 by one of lost shards.

| id | how it showed | cause | fix |
| --- | --- | --- | --- |
| co10 | After a table swap, the watch followed the retired table. | Nothing asked whether the cache's text still meant its query. `outdated` asked only where it expected a change. | The text is bound at each watch, and after each change of the catalog. A mismatch refuses or ends the watch. |
| co12 | Outside UTC, another day was watched than was read. | The same, for the zone. | It is bound in the session's zone, and again when that changes. |
| co11 | A row that expired between `BEGIN` and `WATCH` was shown for good. | A watch began at the node's time. | It begins at the transaction's. One that joins a key is told if the last news was later. |
| co13 | A short period went untold. | Equal readings at two times were taken to be equal between. | `watch/course.rs` proves from its form that each reading moves one way. Otherwise the watcher is told eight times a second. |
| nb6 | Beside a lost shard, a change on a sound one went untold. | A look that was refused was put off without end. | It counts as an unknown answer, as any other failure does. |

**Cost.** Each `WATCH` binds its cache's query, and so does each watching session after DDL, and `SHOW CACHES` for each cache. A `SELECT *` cache cannot be watched after a new column until it is made again.

**Tests.** The last four of `process/watches.rs`, and `a_change_beside_a_lost_shard_is_told`.

A test of this fix found three gaps, now closed. A swap that changed the key's type did not bind, and so passed (fg3). A zone could change only the arguments, or keep the text from binding (fg4).
Times of day and fields of intervals were not proved, and so were told without end (fg5).
