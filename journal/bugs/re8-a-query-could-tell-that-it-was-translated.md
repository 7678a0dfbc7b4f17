# A query could tell that it was translated

**Who found it.** An outside review, which tried what users of other proxies have reported.

**How it showed.** `now() <> statement_timestamp()`, the usual test for being in a transaction, was true outside one.

**Cause.** A simple query is sent in the extended protocol, to make room for a witness. PostgreSQL starts the statement's clock again at each of those messages.

**Fix.** A query that names `statement_timestamp` or `query_start` goes as it came, and counts as a write. One that calls any function of the database's own already did.

A view or a policy that made the comparison was not seen. Now [no query is translated](x80-a-revoked-witness-fails-reads.md) for a session whose reads are monotonic,
as they are by default (`…_in_a_view_too`).

**What is left.** Under `monotonic_reads = off`, such a view still sees two times, which has a script. A witness inside the query's own text would end that, but would change `current_query()` and some syntax errors.

**Test.** `crates/tributary/tests/process/follow/statements.rs`: `a_simple_query_starts_with_its_transaction`.

**Cost.** Such a query waits for the caches as a write does. It was not measured.
