# A cache changed a value's spelling, added errors, and lost one

**How it showed.** `GROUP BY coalesce(sale, list)` showed `5.00` where the only row said `5.0000`. A page failed on account of a row beyond its limit,
and `name = $1 OR ($1 ~ '^[0-9]+$' AND id = $1::int)` failed for a name. The overflow of a sum went unreported if a `CASE` did not look at it.

**Cause.** A choice among columns was taken to have one spelling if each column had one. A fill evaluates spare rows, and a lookup's key before its
guard. A stored sum's failure was raised by that sum's own expression.

**Fix.** A choice among different values of a type with spellings has spellings (`plan/src/spelling.rs`). A read that fails on its data through a cache is
run again without it, and that outcome stands (`gateway/src/session/read.rs`). All the aggregates of a group fail if one does (`plan/src/tally.rs`).
A group that is never read, as beyond a `LIMIT`, still raises nothing.

**Test.** `sim/tests/sim/sameness.rs`, `a_stored_group_is_spelled_as_one_of_its_rows` and `a_cache_adds_no_error_and_loses_none`.

**Cost.** A key that really fails costs an uncached read each time, and so does one whose spare row fails. `ORDER BY count(*)` beside a sum of arithmetic
that may overflow now reads all the groups.
