# A role that could only read could not import another's table with a generated column

**How it showed.** The table was left out: "reading it could run functions of the role app".

**Cause.** [An earlier fix](x16-import-ran-an-index-made-meanwhile.md). Only a query reads such a column, and planning one is safe only under a lock that needs `UPDATE`.

**Fix.** The other columns are read by `COPY`, which plans nothing. The source computes the generated ones from them, in a query that names no table.
That is done only if the expression, its inputs and its result use nothing but what came with PostgreSQL, and no function that takes an oid:
`satisfies_hash_partition` runs the functions in a table's partition key. Other such tables are still left out.

**Test.** `crates/tributary/tests/process/transfer.rs`, `a_role_that_only_reads_imports_the_generated_columns_of_another`.

**Cost.** Such an import takes one more connection to the source, and sends the expressions' inputs back to it.
