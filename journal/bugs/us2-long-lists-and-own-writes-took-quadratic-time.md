# Long lists, and pages beside a transaction's own writes, took quadratic time (us2, st7)

**Found by** outside checks of drivers and under stress.

**How it showed.** An ORM's bulk update of 8,000 rows, or `NOT IN` with 30,000 ids, always timed out (us2). Each page of a transaction took 50 times as long once that had written 100,000 rows (st7).

**Cause.** Each row went through the whole list, and an `UPDATE` also copied its whole `CASE` for each row. Each page went through all the written rows.

**Fix.** `query/src/bisect.rs` rewrites a list or a `CASE` of 128 constants or more as a binary search. A hashed set would have needed a new stored function, since filters go to the shards.
Long assignments are resolved once. `query/src/tables/layer.rs` keeps a transaction's rows in each order that it has read, and gives a page no more of them than it asked for.

**Test.** `crates/node/tests/fuzz/growth.rs` counts steps at two sizes. `alike.rs` and `alike/pages.sql` beside it compare the answers with PostgreSQL's.

The list took 0.5 s, and 7.3 s at ten times the rows and ids. The update took 0.3 and 6.4 s. Those are single runs of a debug build, on a busy machine.

**Cost.** Each order that a transaction reads holds a copy of the key and the place of each row that it has written.
