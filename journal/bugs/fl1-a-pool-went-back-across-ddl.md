# A pool went back across DDL, and after `SET CONSTRAINTS` (fl1, fl2)

**Found by** an outside test of [the fix for fi1](fi1-a-session-was-shown-what-its-pool-was-not.md).

**How it showed.** Beside a slow node, a column was read under its new name and then got `42703`, and a dropped table got `42P01` and then gave its rows. `SET CONSTRAINTS` found a parent that the next read lacked.

**Cause.** Answers were held for their rows, but not for their catalog. `SET CONSTRAINTS` was not held at all.

**Fix** (`gateway/src/session/ground.rs`). A node keeps each catalog that it has replaced until that has settled (`epoch/src/lease/catalogs.rs`). Meanwhile a query waits if it reads the catalog, or if its tables,
a view or an enum differ from the oldest of those. An error of class 42 waits too. `SET CONSTRAINTS` is held like a write.

**What is left.** A description, `EXPLAIN`, `SHOW CACHES`, the `tributary` schema and a right that has just been granted are not held.

**Tests.** In the simulator's `forward.rs`, `no_read_goes_back_across_ddl` and `set_constraints_tells_of_no_row_that_the_next_read_lacks` failed before. `no_read_waits_for_ddl_on_another_table` guards the other side.

**Cost.** Such a query, a hit too, waits a round trip or two. If a node fails just then, it waits out that node's lease, or an election.
