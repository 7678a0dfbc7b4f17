# After `ALTER TABLE`, some views were dumped wrongly

**How it showed.** `SELECT t.*, count(…) … GROUP BY t.id` gained a column in the dump after `ADD COLUMN`, and did not load after a rename. So it was with `TABLE t`, `ONLY t` and `public.t.n`.

**Cause.** A view's text is kept true by putting a subquery in place of the altered table. That is no valid SQL in those forms, and a subquery has no primary key for `GROUP BY` to rely on. The old text then stayed.

**Fix.** The whole mention is replaced. Where a subquery will not do, the table stays and gets a list of its columns' old names, and each `*` is written out (`sql/src/ddl/view_text.rs`).
The first fix wrote out only `t.*` and a leading `SELECT * FROM t`, so any other `*` beside a `GROUP BY` still grew, as it did in a view with a list of column names. The binder now tells what each stands for.
`ONLY (t)` and `FROM"t"WHERE` were missed too, and a `NATURAL JOIN` of a table with itself came to join on the new column.

**Test.** `crates/tributary/tests/process/dumps.rs`: `a_dump_loads_and_means_what_its_source_does`.
