# A searching write skipped a row whose key had changed

**How it showed.** `UPDATE t SET n = n + 1` on 200 rows counted fewer while another session changed primary keys, and those rows lacked
the increment for good. With any number of rows, a new row that had taken the old key was written instead of the one that had moved.

**Cause.** Past 64 rows, an op that found no row was left out. A shard could not tell a row that was deleted from one that had moved.

**Fix.** A shard's leader remembers which keys have lately been moved away from, as it does for other rewrites. Each op of a searching
`UPDATE` or `DELETE` fails if its row has moved since the search (`forbid_moves` in `query/src/locks.rs`), and the search is made
again. Making every absent row a conflict would have been simpler, but then a large update might never finish beside a stream of
deletes.

**Test.** `crates/node/tests/isolation/told.rs`: `a_wide_update_follows_a_row_to_its_new_key`,
`a_search_does_not_mistake_a_new_row_for_the_one_that_had_its_key`.

**Cost.** About ten more bytes in each such op, in a new kind of expectation that older versions cannot read. A change of a shard's
leader makes a search that was under way start again.
