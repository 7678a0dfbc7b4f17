# What is left of rf2 and rf4 (rh1, rh2)

rh2 is fixed. rh1 is open, and **no fix was tried.** It has a script in `tests/known`.

**Found by** a test of the fixes for rf1 to rf4.

**rh1.** Above `READ COMMITTED`, a lone `COPY` into a `serial` table gets `40001` if it lasts some nine seconds, shards split, and a `LOCK TABLE` waits behind it. Nothing is loaded. The fix for qa4 caused it, and stays, since repeated ids are worse. Why the second send does not save it was not traced.

**rh2.** `ROLLBACK` kept a `setval` that followed `ALTER COLUMN … TYPE` of an identity column to the type that it had, so ids could repeat. PostgreSQL undoes it.
Which sequence a statement redefines was read from its syntax, and only `ALTER SEQUENCE` was known. Now the code that changes a sequence says so (`Applied::redefined`), which also covers several columns in one statement.
The test is `a_setval_goes_with_an_identitys_type_that_was_only_restated`, which PostgreSQL plays too. Without the fix, `nextval` gives 2 after 10.
