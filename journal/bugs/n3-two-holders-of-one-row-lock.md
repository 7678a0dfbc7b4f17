# Two transactions held one row `FOR UPDATE`

**How it showed.** Both read an invoice as unpaid, so an application charged it twice. The second learned of it only at `COMMIT`, by `40001`.

**Cause.** A lock blocked nobody. It was a check at the commit.

**Fix.** [Statements take locks that wait](../locking-statements.md).

**Test.** `crates/node/tests/isolation/waits.rs`: `the_second_holder_waits_and_then_sees_what_the_first_wrote`, and `random_meetings_end_as_in_postgresql`.
The history check has `--locks`.
