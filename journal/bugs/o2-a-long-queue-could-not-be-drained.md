# A queue of over 10,000 jobs could not be drained

**How it showed.** With one connection, `ORDER BY run_at LIMIT 1 FOR UPDATE` gave a job, and `COMMIT` failed with `54000`. So did each retry.

**Cause.** `FOR UPDATE` covered the rows that `LIMIT` dropped, and a commit checked at most 10,000.

**Fix.** [Only the rows that are taken are locked](../locking-statements.md), and the commit does not read them again.

**Test.** `crates/node/tests/isolation/waits.rs`: `only_the_rows_that_are_taken_are_locked` and `eight_workers_that_never_retry_do_each_job_once`.
