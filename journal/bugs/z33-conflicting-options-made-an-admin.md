# A role's conflicting options made an administrator

**How it showed.** `CREATE ROLE a SUPERUSER NOSUPERUSER` made an administrator, and of two passwords the last was taken.

**Cause.** Each option was noted by itself, and a grant is applied after a revocation.

**Fix.** An option that is given twice gets `42601`, as in PostgreSQL.

**Test.** `crates/sim/tests/sim/answers.rs`: `a_role_cannot_be_given_an_option_twice`.
