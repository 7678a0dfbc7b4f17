# A `RANGE` frame of a month had other rows than PostgreSQL's (sq4)

**Found by** an outside comparison of SQL with PostgreSQL 15.

**How it showed.** A rolling sum differed at the ends of some months, and after the clocks had changed. So did infinite offsets, and `ntile` after a null.

**Cause.** Each row's edges were searched afresh. A month before a later time can be an earlier one, and PostgreSQL's edges only move forward.

**Fix.** `query/src/exec/partition.rs` never moves an edge back, moves a float without checking for overflow, and starts `ntile` at the first count that is not null.

**Test.** `crates/node/tests/fuzz/alike/frames.sql`. Before the fix, 9 of its steps differed.

**Cost.** One comparison for each edge.
