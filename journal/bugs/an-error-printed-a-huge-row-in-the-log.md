# An error printed a huge row whole, and stopped a shard's log

**How it showed.** `UPDATE t SET required = NULL, c1 = c0, c2 = c0, …` on a table of a thousand columns, whose `c0` held 20 MB or a long number, got `40003`, and so did
the next write to that shard. Each replica was still printing the row.

**Cause.** The error for a broken `NOT NULL` or `CHECK` shows 64 bytes of each value, but printed each whole to get them. That came before the row's size was checked, and
[nothing counted it](s1-one-write-stops-a-log.md).

**Fix.** A value is cut before it is printed, and no more are printed once the error's detail is full (`shard/src/machine/ops.rs`).

**Test.** `crates/shard/tests/machine/bounds.rs`: `the_error_for_a_broken_constraint_prints_only_what_it_shows`.

**Cost.** Such an error shows a number of some hundred digits as `...`.
