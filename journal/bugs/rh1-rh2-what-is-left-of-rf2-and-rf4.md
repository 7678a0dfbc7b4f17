# What is left of rf2 and rf4 (rh1, rh2)

These are open. **No fix was tried.** Each has a script in `tests/known`.

**Found by** a test of the fixes for rf1 to rf4.

**rh1.** Above `READ COMMITTED`, a lone `COPY` into a `serial` table gets `40001` if it lasts some nine seconds, shards split, and a `LOCK TABLE` waits behind it. Nothing is loaded. The fix for qa4 caused it, and stays, since repeated ids are worse. Why the second send does not save it was not traced.

**rh2.** `ROLLBACK` keeps a `setval` that follows `ALTER COLUMN … TYPE` of an identity column to the type that it has. PostgreSQL undoes it. `Ddl::redefined_sequence` knows only `ALTER SEQUENCE`, so that type is still compared by value.
