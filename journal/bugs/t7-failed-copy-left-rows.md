# A `COPY` that failed left most of its rows

**How it showed.** 100,000 lines with a bad one at the end, with `CopyFail` or with a lost connection left tens of thousands of rows.
Two rows stayed although a later statement of the same query failed.

**Cause.** Outside `BEGIN`, a `COPY` committed in batches of 256 KiB, and was no part of the implicit transaction.

**Fix.** It begins an implicit transaction, like any write that has to answer at once. Past the limit of a write it fails with `54000`,
and names `SET tributary.copy_in_batches = on`, which gives the old behaviour. `import` and the benchmarks' loaders set that. The commit comes before the
`COPY` tag, which drivers take for success: the history check found rows missing when it came after.

**Test.** `crates/node/tests/sessions.rs`: `a_copy_that_fails_leaves_no_row`, `a_copy_has_no_tag_unless_it_has_committed`.

**Cost.** A load of over 250,000 rows, a dump included, needs the setting. Without it, a `COPY` looks up each key, and commits on all
its shards at once.
