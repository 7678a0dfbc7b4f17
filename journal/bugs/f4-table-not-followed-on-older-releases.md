# On PostgreSQL's releases before May 2025, a table silently stopped being followed

**How it showed.** On 15.12, a table that was written while its first cache was made stayed `followed`, and its cache never
changed again.

**Cause.** A transaction that is open across `ALTER PUBLICATION … ADD TABLE` leaves those releases' WAL sender remembering that
the table is not published.

**Fix.** On those releases, once such transactions have ended, the copy makes and drops a publication of the table, which has the sender
forget what it knows. It then waits for the transactions that were running, whose changes may have been skipped, and only then
takes its snapshot.

**Test.** `crates/tributary/tests/process/follow/migrations.rs`,
`a_table_is_followed_though_a_writer_was_open_while_it_was_published`. It can fail only on such a release: put its `pg_config`
first on the path.

**Cost.** On those releases a copy waits twice for running transactions. A table whose owner the
cluster's role is no member of cannot be copied there, and is read from PostgreSQL.

On any release, `follow/tampered.rs`, `an_older_release_is_reminded_of_a_table_before_it_is_copied`, fakes the version and checks
the order of the steps.
