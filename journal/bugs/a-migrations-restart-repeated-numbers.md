# A migration's `RESTART` gave numbers that others drew too

**How it showed.** A transaction ran `ALTER SEQUENCE s RESTART`, and drew from `s`. Meanwhile another session drew the
same numbers. Or it ran `setval`, which the commit then overrode. PostgreSQL has the other session wait.

**Cause.** A restart is private until the commit. Only the tables whose defaults use the sequence were locked.

**Fix.** The lease also locks a sequence that the migration restarts, or drops and makes again (`SequenceId::lock`).
Others' `nextval`, `setval` and DDL on it wait until the lease ends.

**Test.** `crates/node/tests/migrations/meanwhile.rs`: `others_wait_for_a_sequence_that_a_migration_has_restarted` and
`a_migration_does_not_wait_for_a_sequence_that_it_has_locked_itself`.

**Cost.** That wait, which ends in `40001` at `statement_timeout`. A lease keeps its format, and lists the sequence's id
among those of its tables. A node of an earlier release ignores it, and does not wait.
