# A cancellation rolled back a transaction, and nobody was told (rb1)

**Found by** an outside test of drivers in front of a PostgreSQL.

**How it showed.** An `INSERT` succeeded, and its `COMMIT` got the tag `ROLLBACK`, which psycopg takes for success. It took a cancellation just as a held reply was released: half of 150 tries under a stream of them, and 3 of 43,000 with one.

**Cause.** After a long hold, the node [restarts PostgreSQL's idle timer](qb2-what-holding-each-result-broke.md) with a batch of its own. That batch had a seal, which a cancellation could fail, and its error was dropped.
Any question of ours between two statements could do the same, if its savepoint was cancelled.

**Fix.** The timer is restarted by a bare `Sync`, which runs nothing. If a question behind a reply leaves the transaction failed all the same, the session ends with `57014`.

**Test.** `nothing_that_could_fail_follows_a_held_reply` and `a_transaction_that_our_own_question_has_failed_does_not_seem_to_commit`, in `crates/tributary/tests/process/follow/tampered.rs`. A proxy fails our batch in the cancellation's place. Both failed before.

**Cost.** A cancellation that hits such a savepoint costs the connection.
