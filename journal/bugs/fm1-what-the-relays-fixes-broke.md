# What three fixes of the relay broke (fm1, fm3, fm7)

**Found by** a test of those fixes, before their release.

| id | how it showed, and why | fix | test |
| --- | --- | --- | --- |
| fm1 | A `COMMIT` at a `Flush` was not held if a view had written. [No witness](x80-a-revoked-witness-fails-reads.md) had been asked. | That counts as a write. | `by_the_flushed_commit_of_a_view_that_wrote` |
| fm3 | A table's owner got 55000 after a comment with the word "transaction", or after a `Flush`. Its session could not be [lent](fh9-a-tables-owner-could-not-unpublish-it.md) the right just then. | Only keywords count. After a batch that could not borrow, the next is asked what has lost its key. | `…_can_take_its_key_after_a_comment_or_a_flush` |
| fm7 | A `Sync` or a `Terminate` overtook [our commit](create-cache-outlived-its-batch.md), and lost a reply or a write. | They wait too. | `nothing_overtakes_the_commit_of_a_batch_that_edits_a_cache` |

**What is left of fm3.** Such an owner still gets 55000 if an earlier batch locked the table, and one that cannot borrow makes it unlogged, or both takes its key and updates it.
That used to work. Undoing the loan would bring back fh9 and fh10, which take no pipeline.
