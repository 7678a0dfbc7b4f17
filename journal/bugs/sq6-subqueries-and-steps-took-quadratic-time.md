# Subqueries, steps, frames and bounds whose cost grew too fast (sq6, us1, st6, st8, st10)

**Found by** outside checks of SQL, of drivers and under stress.

**How it showed.** `NOT IN (SELECT …)` (us1), `IN` over a grouping (sq6), a recursion over a computed query (st6) and `bool_or` over a moving frame (st10) timed out on 100,000 rows.
Five bounds on each of a key's twelve columns took a gigabyte to plan (st8).

**Cause.** A kept scan counted as varying with the outer row, so nothing above it was kept. Kept rows were hashed only for `=`, and never for a join. A boolean could not leave a frame.
Each inclusive bound of a column was narrowed by every one of the next.

**Fix.** `query/src/plan/shared.rs` keeps the highest part that reads no outer row. It hashes that for `NOT IN` too, with the rows that have a null beside each key's, and by the keys of a join that is run again and again.
Booleans are counted. At most 128 bounds are narrowed, and the rest only bound their own column.

**Test.** `crates/node/tests/fuzz/growth.rs` counts the meter's steps at two sizes. `crates/node/tests/fuzz/alike/subqueries.sql` compares the answers with PostgreSQL's.

At 100,000 rows and at a million, `IN` over a grouping took 1.3 and 30 s, `NOT IN` 0.9 and 10 s, the recursion 0.7 and 11 s, and the frame 0.3 and 4.6 s. Those are single runs of a debug build, on a busy machine.

**Left.** Rows that take over 128 MiB cannot be kept, and are still computed for each run. A statement that is merely too slow still gets `40001`, and not `57014`.

**Cost.** A kept row takes eight bytes more.
