# op1: views and checks over a column that became text meant something else

**Found by** an outside test of the operator's tools.

**How it showed.** The highest of $9 and $100 was $9, and a `CHECK` refused valid rows. Only the column was listed.

**Cause.** A definition counted as kept if the cluster took it, and text has `<`, `max` and `lower` too.

**Fix.** `import/src/retyped.rs` reads PostgreSQL's own tree of each view and check. A value of such a type may only be passed on, tested for null, counted or converted by its text. Anything else, known or not, has the definition left out and listed.
Keys and computed defaults over such a column are kept and listed. Going by `pg_depend` alone would have lost every `SELECT *` over such a table.

**Test.** `what_computes_with_a_column_that_became_text_is_left_out`, with 8 views that must stay and 11 that must go. It fails on the build before.

**Cost.** Three more queries of the source's catalog. A view whose answer happened to be the same as text, such as one that groups by a `cidr`, is now left out.
