# One role could hold every export, or the dashboard's password checks

**How it showed.** With 64 idle transactions that had each locked a table for reading, a read-only role made every other role's
`COPY … TO` and `pg_dump` fail. By reading: it could also give itself a password of a million iterations, and queue 250 checks of it before an operator's.

**Cause.** Both had one allowance, or one queue, for all roles.

**Fix.** Each role may have 64 exports, and all together 256. Only one HTTP request of each role queues for the password check at a time.

**Test.** `crates/tributary/tests/process/security.rs`, `one_role_cannot_hold_every_export`; `crates/tributary/src/https.rs`,
`a_role_waits_for_one_check_of_another_however_many_that_asks_for`.

**Cost.** The peers' request for an export's snapshot now carries a hash of the role, which changes their protocol.
