# A commit that was drafted again could leave an orphan

**How it showed.** Eight clients raced with random writes on tables with every form of foreign key, and reads showed a row whose parent did not exist. It needs no fault.
Under `READ COMMITTED`, with a deferred key: one transaction runs `UPDATE c SET p = 1` on a child that already has that parent. Another gives the child no parent, and deletes the parent.
The first then commits. An upsert whose row was deleted meanwhile did the same, and so did the delete of a parent that had been given its key and a child meanwhile.

**Cause.** A commit that loses a conflict runs its statements again, and goes ahead if their answers are the same. The deferred checks were run again only if the first
run had needed some. A check that only the second run put off was never made.

**Fix.** Whatever is owed after the statements have been run again is checked, and the commit gets `40001` if that fails (`commit`, in `query/src/transaction.rs`).
An orphan that was left earlier stays. Dropping the key and adding it again finds it.

**Test.** `crates/sim/tests/sim/orphans.rs`, `a_commit_that_is_drafted_again_checks_what_it_has_only_then_put_off`.
