# `WITH RECURSIVE` read a table in place of a later query, and refused valid steps (sq2, sq7)

**Found by** an outside comparison of SQL with PostgreSQL 15.

**How it showed.** A query that named a later one of its list read the table of that name, so a `DELETE` removed too much (sq2). Steps with `EXCEPT`, `INTERSECT`, `count(*) OVER ()` or a `WITH` of their own
got `42P19`, and `lag` over an endless recursion with a `LIMIT` got `54000` (sq7).

**Cause.** The binder knew only the earlier names. It judged the place of a recursive reference in the rewritten relation, where a set operation is a grouping.

**Fix.** `sql/src/bind/with.rs` enters all names first. A query that comes to one that is not bound yet is given up, and bound again after it. That needs no second reader of the syntax, which could disagree
with the binder about what a name means. A circle gets `0A000`, as in PostgreSQL. The place of a reference is judged while the written construct is bound.
A window over a recursion that only looks back gives its rows whenever they have doubled. A window drops a repeated sort key, and `percentile_cont` takes a `time`.

**Test.** `crates/node/tests/fuzz/alike/recursions.sql`. Before the fix, 25 of its steps differed from PostgreSQL.

**Cost.** A query is bound once more for each later query that it names. Such a window is computed about twice.
