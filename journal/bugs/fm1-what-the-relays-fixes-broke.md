# What fixes of the relay broke (fm1 to fm11)

**Found by** a test of those fixes, before their release.

| id | how it showed, and why | fix | test |
| --- | --- | --- | --- |
| fm1 | A `COMMIT` at a `Flush` was not held if a view had written. [No witness](x80-a-revoked-witness-fails-reads.md) had been asked. | That counts as a write. | `by_the_flushed_commit_of_a_view_that_wrote` |
| fm3 | A table's owner got 55000 after a comment with the word "transaction", or after a `Flush`. Its session could not be [lent](fh9-a-tables-owner-could-not-unpublish-it.md) the right just then. | Only keywords count. After a batch that could not borrow, the next is asked what has lost its key. | `…_can_take_its_key_after_a_comment_or_a_flush` |
| fm7 | A `Sync` or a `Terminate` overtook [our commit](create-cache-outlived-its-batch.md), and lost a reply or a write. | They wait too. | `nothing_overtakes_the_commit_of_a_batch_that_edits_a_cache` |
| fm2 | `CREATE CACHE` went to PostgreSQL after [a pause](pg1-a-pipelined-commit-waited-for-sync.md) behind a `BEGIN`, which had been relayed in mid-batch. | A `BEGIN` at a `Flush` goes ahead in a batch of its own. | `a_cache_can_be_made_after_a_pause_behind_a_begin` |
| fm8 | So it did with no pause, while there was no cache. The batch was relayed unread. This bug was older. | It is searched for a statement of ours. | `the_first_cache_can_be_made_behind_a_begin` |
| fm5 | A watcher's unended batch spun a core, since nothing told the news that was due. | It is told during the pause. | `a_watcher_is_told_and_its_statements_run_before_their_batch_ends` |
| fm6 | A steady pipeline ran nothing, since each arrival began the pause anew. | It counts from the first `Execute` that waits. | `a_commit_runs_although_its_client_never_pauses` |
| | `VACUUM`, `CREATE INDEX CONCURRENTLY` and `EVICT CACHE` failed behind `CREATE CACHE`, inside our transaction. | That commits first. | `what_cannot_be_in_a_transaction_may_follow_a_new_cache` |
| fm4 | `array_agg(email::text)` was taken for [an array of a domain](pg18-a-domains-array-had-the-wrong-type.md), and a real one was accepted but never used. | Calls, casts and constants end a domain, as in PostgreSQL. A real one is refused again. | `a_plain_array_that_is_made_of_a_domain_is_cached` |
| fm9 | PostgreSQL chose other ties, and so never [confirmed](ad29-a-cache-passed-a-refusal-of-its-owner.md) an owner's cache. | Where a plan decides the rows, only their number is compared. | `an_owner_has_a_cache_confirmed_whose_rows_depend_on_the_plan` |
| fm11 | Under `max_staleness`, that confirmation was asked of a lost PostgreSQL, which ended the session. | The owner then needs none. | `an_owner_that_allows_old_answers_needs_no_word_from_a_lost_postgresql` |
| fm10, fm3 | A loan kept the publication locked against other owners, and none could be made in mid-batch. | As before the loan, such an owner's table leaves at its transaction's first `ALTER TABLE`. | `the_owners_of_single_tables_can_migrate_at_once`, `…_can_unlog_it_in_mid_batch` |

**Cost.** The last row undoes the fix of fh10: such a migration has its table copied again, which is better than failing. The loan remains for a table that was locked in another way.
A hidden library's mask no longer shows in the rows of fm9, nor its refusal in fm11. A cache that commits ahead of a `VACUUM` stays if that fails.
