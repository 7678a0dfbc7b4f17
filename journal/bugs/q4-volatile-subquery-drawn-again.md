# A volatile subquery was drawn again for each row

**How it showed.** `UPDATE ... WHERE id IN (SELECT id ... ORDER BY random() LIMIT 1)` changed none, one or several rows. A `WITH` query
of `gen_random_uuid()` gave each outer row another value.

**Cause.** `IN` becomes an `EXISTS` whose filter reads the outer row, and a `WITH` query is written out where it is named. Nothing said
afterwards which part PostgreSQL would evaluate only once.

**Fix.** The binder marks it with `Rel::once`: a volatile `WITH` query, a subquery that reads no outer row, a function in `FROM`, and the `FROM` of an `EXISTS` or of a simple lateral subquery. The
executor keeps its rows for the run of the subquery whose row it does read, or for the statement (`query/src/exec/once.rs`). Four siblings went with it. A join
read a volatile side again for each batch. `GROUP BY` drew a key twice. A volatile table in a correlated subquery was kept after its
second run. And a volatile set-returning function in a select list was called once for all rows.

**Test.** `crates/query/tests/query/volatile.rs`, all three.

**Cost.** Those rows must fit in the statement's 256 MiB, and so must the other side of a join with a volatile one. A view that was made earlier
keeps its old meaning until it is made again.
