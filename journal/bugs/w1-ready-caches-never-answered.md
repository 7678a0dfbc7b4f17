# In front of a PostgreSQL, ready caches never answered, and the reasons given were false

This covers w1, w2, w8 and g3 to g6. No answer was wrong: each read went to PostgreSQL, while `EXPLAIN` said that a cache served it or gave another reason.

| how it showed | cause | fix |
| --- | --- | --- |
| sqlx got no hit. | Any `Close` relayed its batch. | The unnamed portal and statement are closed here. A read that stops at a limit is served in a transaction too, if its portal is closed in that batch. |
| postgres.js, asyncpg, pg8000 and pipelines got none. | A `Flush` relayed its batch, for fear of what might follow. | What follows needs only the unnamed statement, which is withheld as it is after a `Sync`. So only an open portal relays a batch. A `Flush` between a `Bind` and an `Execute` that has already arrived ends no batch. |
| Diesel's enum parameters got none. | Only built-in types could be declared. | An enum of a followed table can be. |
| lib/pq got none for a row of over 64 columns. | A cache keeps the formats in 64 bits. | The later columns are read as text, and converted. Wider formats would have cost every hit. |
| A cast to `json` was refused beside a `citext` column. | `json` stands in for such types, the binder drops a cast that changes nothing, and so the word itself was refused. | The binder keeps that cast in the query that is analysed, and only a cast of such a column is refused. |
| A cache with `AT TIME ZONE 'EST'` was ready, and "being copied". | Routing refused what `CREATE CACHE` admitted, and `EXPLAIN` guessed. | Both refuse it, and a route keeps its objection for `EXPLAIN`. |
| The advice hid queries that do not bind, and `EXPLAIN` said that their tables do not exist. | The binder's error is about our catalog. | They are listed, with the error reworded (`follow/src/reasons.rs`). A column is blamed only if the error goes when it is text. An `EXPLAIN` with parameters gets its last line too. |

**A wrong answer beside them,** found by reading. If a migration came between a withheld `Parse` and its `Bind`, PostgreSQL parsed the statement afresh, and sent columns that the client had not been told of.
It is now described again, and the session ends with PostgreSQL's `0A000` if they differ.

**Still relayed,** and only the manual says so: named portals, and parameters that are declared as a domain or as an array of an enum.

**Tests.** `crates/tributary/tests/process/follow/drivers.rs`, which compares each reply with PostgreSQL's.
