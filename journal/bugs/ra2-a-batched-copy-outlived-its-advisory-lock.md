# ra2: a `COPY` in batches committed rows after its advisory lock had passed on

**Who found it.** An outside test of the core under faults.

**How it showed.** A session took `pg_advisory_lock`, began a `COPY` with `copy_in_batches`, and hung up. The next holder counted 28,500 rows, and later 34,200.

**Cause.** Batches were sent beside the session, so they proved none of its locks, and the release did not know that they were in flight.

**Fix.** A session that holds an advisory lock sends each batch as a write of its own, as it already did with one that had met a lock.

**Test.** `no_batch_of_a_copy_appears_once_its_sessions_advisory_lock_has_passed_on`, in the node's isolation tests.

**Cost.** Such a session sends one batch at a time. The first connection of an `import` is one. With a debug build on a busy machine, 500,000 rows took 4.4 and 5.3 s with `--jobs 1`, where they had taken 2.7 and 2.8 s. With the default of four they took 2.7 and 3.1 s, against 2.6 and 3.3 s.
