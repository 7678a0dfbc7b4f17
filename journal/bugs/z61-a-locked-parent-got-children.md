# A parent that was locked `FOR UPDATE` got children, and took them with it

**How it showed.** A transaction locked a folder, found it empty, and deleted it. A file that was inserted and acknowledged between the last two steps
went with the cascade. In PostgreSQL that insert waits for the lock, and then fails. The other way round, a transaction added a line to an order and saw it open, while another locked the
order, found no line and closed it. Both committed. Also, under `REPEATABLE READ`, an upsert whose
condition did not hold missed a write to the row that it locked.

**Cause.** A child's write locks its parent in PostgreSQL. Here it counted only against a delete, and only from the delete's own search on. The upsert had no op that
watched its row.

**Fix.** Under `READ COMMITTED` each side has a guard (`query/src/locks.rs`). If one fails, the commit runs its statements again, and fails if an answer differs.

- A statement that searches a table, or misses a row of it by a whole key, guards that the parents which the transaction has selected `FOR UPDATE` get no new reference.
- A `FOR UPDATE` leaves a mark of its own kind at its commit, an *exclusion*. A child's writer that goes on to read fails if its parent has had one, or was removed. Updates and the weaker locks leave none, so
  counters on a parent cost nothing.
- Children give way to a holder that has lost to them twice, as they do to a delete (`shard/src/service/courtesy.rs`). Without that, a holder beside three writers of children committed 0 times in 133. They
  give way at all of its rows, or a holder of thousands would lose at another each time. Holders that insert children do not give way to each other. An attempt that
  waits for a lock is judged twice in a row, so a later setback never shortens the time that children give way. While it did, a holder that took half a second committed 0 times in 6.
- Holders give way in turn to a child's writer that has lost to them twice. Without that, one of a hundred statements committed only once the holders had stopped.
- A child's writer that cannot run its statements again, as above `READ COMMITTED`, sends the same ops again for as long as the parent exists. So giving way is a wait for it too.

The upsert has a guard too.

**Still open.** A holder that never searches the children's table misses what a child's writer wrote elsewhere, if that commits first. A guard on every lock that is relied on was tried, against only
those writers that read after their insert. It halved the commits of a holder of one row. One of 3,000 rows went from 33 commits in 7 s to a timeout, and stalled the children's writers for a second at a time, though no
answer had changed. So it was left out. `tests/known/z61_a_holder_misses_what_a_childs_writer_wrote_elsewhere.py` shows it.

**Test.** `crates/node/tests/isolation/locks.rs`: `a_locked_parent_gets_no_child_behind_the_back_of_its_holder`, `a_child_that_was_not_found_by_a_whole_key_is_noticed_too`,
`what_a_childs_writer_reads_is_kept_from_a_holder_of_the_parent`, `a_holder_gets_through_a_steady_stream_of_children`, `the_weaker_locks_let_children_in`,
`a_child_that_gives_way_waits_though_its_statements_cannot_run_again` and `repeatable_read_notices_a_write_to_a_row_that_an_upsert_only_locks`.
`crates/shard/src/service/rewrites.rs`: `children_give_way_for_as_long_as_a_slow_holder_needs` and `holders_give_way_to_a_childs_writer_that_keeps_losing`.

**Cost.** Measured on one hot parent, with three clients writing children without a pause, on a debug build:

- A holder that counts the children gets `40001` twice for each commit, and takes about 0.1 s. The children's rate falls by 40%. If holders do not retry, children may wait up to 2 s.
- Children's writers that read after their insert commit at 40% of their rate beside a holder that commits 20 times a second, and at 20 to 35% beside 70 a second, with waits of
  up to 0.6 s. They get `40001` instead if a query of theirs is volatile. Holders wait for them too, or get `40001` if they cannot run their statements again.
- With several holders and other children on the same parent too, such a writer can starve: among ten busy clients two of them committed a sixteenth as often as before, and one got `40001` at its timeout.
  Letting it go ahead of holders that are owed was tried, and did not end waits of seconds. `tests/known/z66_a_childs_writer_starves_beside_holders.py` shows it.
- `FOR UPDATE` of a row whose `UNIQUE` a key refers to takes one more lookup, and locks that value too, often on another shard.
- The logs have two new kinds of expectation, so directories are of format 8 and the peers' protocol is 9.
