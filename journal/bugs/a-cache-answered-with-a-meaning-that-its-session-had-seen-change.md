# A cache answered with a meaning that its session had seen change

**How it showed.** A session read from PostgreSQL, which by then had a new function `abs`, a new operator or cast, or a table of the same name earlier in the `search_path`.
Its next cached read still had the old meaning, for up to a second. So had any session after a commit whose trigger made such a change. That broke F3.

**Cause.** Since `e0b3ed86`, a switch or a commit waited for a check of the followed tables' own definitions. All else was left to the probe, which reads all of `pg_proc`.

**Fix.** A check covers all that can change an answer. Namesakes of tables and enums are found by index, and the small catalogs are read whole.
Functions and operators are read only when a tripwire (`follow/src/sql/tripwire.sql`) says that one may have changed.

| for functions and operators, on an empty PostgreSQL 15 | ms more for a check | |
| --- | --- | --- |
| read them all | 0.33 | It grows with the catalog. |
| look up each name that Tributary knows | 0.45 | It misses the functions behind operators and casts. |
| `pg_stat_get_xact_tuples_*` in the witness | not timed | It sees nothing that is done straight in PostgreSQL, or by a deferred trigger. |
| a prepared statement's being parsed again | 0 | A new function does not cause that. |
| **whether the backend still remembers a name** | 0.05 | It grows with the locks that are held, so above 500 of those all are read. |

News of a change is sent just after its commit shows, which had sunk an earlier use of such news (../switches.md). Until it is sent, the transaction holds the lock on its id.
So the tripwire also looks for such a lock of a transaction that the snapshot shows. With a backend stopped at `AtEOXact_Inval` by a debugger, the new function was visible, the name was still remembered,
and that lock alone caught it. No test of the suite can stop a backend there.

The probe had also missed a type that hides an enum, which only the next vetting found.

A check still grows with the number of roles, and of schemas that have a followed table's name.

**Tests.** `a_session_that_has_seen_a_query_change_its_meaning_never_gets_the_old_one` and `a_meaning_that_a_trigger_changes_holds_everywhere_once_its_commit_is_answered`,
in `crates/tributary/tests/process/follow/switches.rs`.
