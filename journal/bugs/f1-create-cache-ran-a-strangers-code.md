# CREATE CACHE ran the caller's functions as the cluster's role

**How it showed.** A role with no rights sent `CREATE CACHE x AS SELECT '{1}'::guest.d[]`, was refused, and had by then granted
itself one table and emptied another.

**Cause.** PostgreSQL was asked to describe the query on a connection of the cluster's role, and parsing a literal runs a domain's
check. The copy of a table had the same fault: `COPY (SELECT …)` is planned, and planning runs the immutable functions in the
table's indexes.

**Fix.** The query is described on the caller's own connection, in a transaction or savepoint that is rolled back. So that the
connection is free for that at a commit, nothing is pipelined behind a batch while a `CREATE CACHE` is put off. Tables are copied
by name, which plans nothing.

**Test.** `crates/tributary/tests/process/follow/access.rs`, `no_function_of_a_user_is_run_as_the_clusters_role`.
