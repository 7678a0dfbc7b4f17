# `= ANY(ARRAY(SELECT …))` runs out of memory (qa2)

**Found by** an outside test of queries against PostgreSQL. **It is open.**

**How it shows.** With 3,000 values on a table of 20,000 narrow rows, the statement gets `53200`. `IN (SELECT …)` works.

**Cause.** The subquery's one array is appended to every row, and each row is charged for all of it (`query/src/exec/apply.rs`).

**No fix was tried.** Every operator above charges those rows too. Binding it as `IN` would do, but changes which caches such queries match.
