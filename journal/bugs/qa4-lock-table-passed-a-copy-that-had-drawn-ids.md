# `LOCK TABLE` passed a `COPY` that had drawn ids (qa4)

**Found by** an outside test of sequences beside locks.

**How it showed.** A lone `COPY` had sent three rows. Another session locked the table without waiting, and set its sequence to `max(id)`. The `COPY` committed, and the next inserts got its ids again.

**Cause.** A lone `COPY` waited for its table, but kept no lock, and drew as its rows arrived. One into a table with a foreign key locked it only after its first draw.

**Fix.** A `COPY` whose defaults call `nextval` locks its table before it asks for data. Its write also carries [a lone `INSERT`'s check](qa5-an-insert-drew-its-id-outside-the-tables-lock.md), since it would not prove that lock.
A load under `copy_in_batches` still keeps no lock, and the manual says so.

**Cost.** Such a `COPY` gets `40001` if its node is out of touch for long enough to lose the lock, as one inside `BEGIN` does.

**Test.** `crates/node/tests/isolation/numbers.rs`: `a_lock_waits_for_a_copy_that_draws_ids`.
