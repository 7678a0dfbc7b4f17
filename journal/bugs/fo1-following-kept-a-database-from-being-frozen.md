# A followed database could not be frozen (fo1, fo16, fo18, re18)

**Found by** outside reviews of following and of rights.

**How it showed.** No `VACUUM FREEZE` lowered the database's age, so it headed for wraparound (fo1). An event trigger of the app's on `CREATE TABLE`
stopped all following (fo16). From PostgreSQL 17, `pg_upgrade` refused the slot after a clean shutdown (fo18, re18).

**Cause.** Two of the follower's sessions each kept a temporary table, and locked it to make PostgreSQL flush its log. Only its own session can vacuum
such a table. Making it is DDL, and dropping it at shutdown is a commit that the slot never confirms.

**Fix.** A flush is a transaction that emits a logical message in a savepoint, and rolls that back (`follower/flush.rs`). It has logged something, so its
commit is flushed, and no slot sends what was rolled back. `follow` asks for the right to emit one, without which a test of this fix saw slots made without end (fa5).

Not chosen: `lo_unlink(lo_create(0))`, the earlier fallback. Each call leaves dead rows in two catalogs, one of them shared. Flushes are most frequent, up to
200 a second, beside an open transaction, which is just when no `VACUUM` can remove those rows.

**Cost.** A flush takes two transaction ids, where it took one. Its time is unmeasured. `pg_upgrade` still needs the app to have stopped writing a moment before
PostgreSQL stops, as it does with any logical slot.

**Tests.** `follow/footprint.rs`: `a_followed_database_can_be_frozen` and `flushing_the_log_runs_no_ddl_and_makes_no_object`.
