# An `INSERT` passed an open `UPDATE`, and a sequence took an end that it had passed (ad23)

**Found by** an outside review of the admitted limits.

**How it showed.** An `INSERT` got `23505` at once for a row that an open transaction had updated, and went on to delete. PostgreSQL waits, and inserts.
`ALTER SEQUENCE … MAXVALUE 50` succeeded at 100, and every later `nextval` failed.

**Cause.** Only a removal took the lock on a row's presence, which is what an insert waits for. Only a sequence's holder knows where it stands, and DDL did not ask.

**Fix.** An `UPDATE` takes that lock too. An insert that finds a unique value taken waits for the presence of the row that has it. DDL that changes a sequence's bounds asks the holder, and fails with `22023`.

**Test.** `an_insert_waits_for_whoever_has_updated_the_row_in_its_way` and `a_sequence_takes_no_end_that_it_has_passed`, in `crates/node/tests/isolation/`. Both failed before.

**Cost.** A contended `UPDATE` in a transaction makes two more calls to the leader, one of them while it has the row. A lone insert of a unique value that is taken is run again as a transaction. Not timed.

**Left.** A batch of plain inserts that meets no lock still gets `23505` at once for a unique value, and nobody waits for an update that a foreign key's action made.

The same review found that [a waiter saw later rows](ad23-a-waiter-acted-on-later-rows.md).
