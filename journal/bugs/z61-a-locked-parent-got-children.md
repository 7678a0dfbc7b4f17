# A parent that was locked `FOR UPDATE` got children, and took them with it

**How it showed.** A transaction locked a folder, found it empty, and deleted it. A file that was inserted and acknowledged between the last two steps
went with the cascade. In PostgreSQL that insert waits for the lock, and then fails. The other way round, a transaction added a line to an order and saw it open, while another locked the
order, found no line and closed it. Both committed. Also, under `REPEATABLE READ`, an upsert whose
condition did not hold missed a write to the row that it locked.

**Cause.** A child's write locks its parent in PostgreSQL. Here it counted only against a delete, and only from the delete's own search on. The upsert had no op that
watched its row.

**Fix.** [A child's write locks its parent](../locking-statements.md) `FOR KEY SHARE`, and an upsert locks its row.

Until `bbb366f` each side had a guard at its commit instead, and gave way to whoever kept losing. That never covered a holder that did not search the children's table:
a guard for it took one holder of 3,000 rows from 33 commits in 7 s to a timeout. It also [starved some writers](z66-a-childs-writer-starves-beside-holders.md).

**Test.** `crates/node/tests/isolation/locks.rs`: `a_locked_parent_gets_no_child_behind_the_back_of_its_holder`,
`what_a_childs_writer_reads_is_kept_from_a_holder_of_the_parent`, `the_weaker_locks_let_children_in` and `repeatable_read_notices_a_write_to_a_row_that_an_upsert_only_locks`.
