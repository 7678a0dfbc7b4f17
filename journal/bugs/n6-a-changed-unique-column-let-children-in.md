# A change of a unique column let children in

**How it showed.** One transaction changed an order's unique code and found no charge. Another wrote a charge, added a line to that order, and committed. The first
then saw the charge. In PostgreSQL the line waits.

**Cause.** Only `FOR UPDATE`, or a change of the very columns that were referred to, conflicted with a new child.

**Fix.** [Writes lock in PostgreSQL's modes](../locking-statements.md), so a change of any unique column is `FOR UPDATE`.

**Test.** `crates/node/tests/isolation/waits.rs`: `the_modes_conflict_as_in_postgresql`.
