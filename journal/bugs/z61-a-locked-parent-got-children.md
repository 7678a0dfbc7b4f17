# A parent that was locked `FOR UPDATE` got children, and took them with it

**How it showed.** A transaction locked a folder, found it empty, and deleted it. A file that was inserted and acknowledged between the last two steps
went with the cascade. In PostgreSQL that insert waits for the lock, and then fails. Also, under `REPEATABLE READ`, an upsert whose
condition did not hold missed a write to the row that it locked.

**Cause.** A child's write locks its parent in PostgreSQL. Here it counted only against a delete, and only from the delete's own search on. The upsert had no op that
watched its row.

**Fix.** Under `READ COMMITTED`, a statement that searches a table adds a guard to each parent of it that the transaction has selected `FOR UPDATE`: no new
reference from then on (`forbid_children` in `query/src/locks.rs`). If there is one, the commit runs its statements again, and fails if an answer differs. Unlike a
delete's, this guard never makes children give way, since holders that insert children would bar themselves. The upsert has a guard too.

**Still open.** The other way round, a child's writer does not notice that a holder has committed since its insert. The existing guard would also fail it for every plain update of
the parent, which is how counters are kept. One that does not needs a new kind of entry in the shards' logs, and has not been built. `tests/known/z61_a_childs_writer_misses_its_parents_holder.py` shows it.

**Test.** `crates/node/tests/isolation/locks.rs`: `a_locked_parent_gets_no_child_behind_the_back_of_its_holder` and
`repeatable_read_notices_a_write_to_a_row_that_an_upsert_only_locks`.

**Cost.** A transaction that locks a parent and then searches its children's table conflicts with new children of that parent, and may keep losing to a steady stream of them: beside
20 a second, 5% of those that counted the children got `40001`. That goes for `FOR SHARE` and the other kinds too, which in
PostgreSQL let children in. A key that refers to a `UNIQUE` takes one more lookup.
