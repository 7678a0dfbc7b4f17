# A query that was run again took its advisory locks twice (cr10)

**Found by** an outside test of transactions and sessions.

**How it showed.** A query waited for an advisory lock while its table was swapped. It succeeded, and one unlock did not free its locks.

**Cause.** It was bound and run again, and nothing takes back a session's locks.

**Fix.** The session counts such calls, and never repeats a statement that has made one. It gets `40001`, and [gives its locks back](fk1-a-failed-advisory-lock-stays-held.md).

**Test.** `a_query_whose_table_is_swapped_has_taken_each_advisory_lock_once`, in `crates/node/tests/isolation/needless.rs`.

**Cost.** One comparison for each failed statement.
