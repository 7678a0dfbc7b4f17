# A moved condition met other rows (sq1, sq3, ca5)

**Found by** an outside comparison of SQL with PostgreSQL 15, and an outside review of caches.

**How it showed.** A condition that tells `1 day` from `24 hours` brought back a row that `EXCEPT` had removed, or split a group of a `MATERIALIZED` query, and a `DELETE` then took too much (sq1).
A cast or a division failed for rows that the query had left out (sq3). Five small answers changed once they had a cache (ca5).

**Cause.** The binder erased `EXCEPT` and `MATERIALIZED`, and the uncached planner took every deterministic condition to be free to move. The cached planner had rules of its own.

**Fix.** `schema/src/motion.rs` has the rules for both planners, and `schema/src/spelling.rs` the one account of which values have spellings, in place of two.

- No planner moves a condition that tells equal values apart beneath a grouping.
- PostgreSQL does move one, unless a *fence* is in the way: `EXCEPT`, or a query of `WITH` that is `MATERIALIZED`, named twice or volatile, `LIMIT ALL`, and the rows of an `IN` or a `count(*) OVER ()`. To hold such a condition back everywhere would have been
  standard SQL, but would have changed answers that agreed with PostgreSQL, such as the first two of ca5. So the binder makes that one move (`sql/src/bind/fences.rs`), and both planners start from its result.
- Only a condition that cannot fail passes a fence, so lookups by key still do. A fence is stored as `LIMIT NULL`, so no stored type changed. Matching a cache ignores fences.
- A subquery tests what reads only its outer row first. Aggregates, window calls and lateral columns that nothing reads are not computed, nor is a window's argument for a row in no frame.
- A stored sum notices an overflow beside a null, and a cache keeps an unread `LIMIT 1` whose order or condition can fail.

A test of the first version of this fix found the last three fences missing. It also found that a scalar subquery's condition on its outer row was no longer moved as PostgreSQL moves it. Both are mended.
The first version also made its move within a view, so that an upgrade from format 8 would not have recognised that view's text. A view now keeps its conditions as written (`crates/sql/tests/sql/definitions.rs`).

**Left.** A view that an earlier release stored has lost its `MATERIALIZED`, and must be replaced to get it back. Its `EXCEPT` is recognised by its form.

**Test.** `crates/node/tests/fuzz/alike/conditions.sql`, which compares each statement with PostgreSQL, uncached and cached. Before the fix, 62 of its steps differed.

**Cost.** A condition that can fail no longer narrows the reads inside a fence, as in PostgreSQL. Binding walks each statement once more.
