# One flipped bit silently cut the log

**How it showed.** With one bit flipped in the middle of the newest log file, a node started without a word, hundreds of acknowledged rows short, and
cut the file there.

**Cause.** `raft-engine` took all of its newest file for a tail that may be torn. It also cut any older file whose last batch had bad entries, and did
the same to its rewrite queue.

**Fix.** The engine now tolerates nothing, and `replica/src/log/files.rs` drops torn ends first. Each appended batch is synced before the next, so a
later batch proves that a bad one had been synced. That proof must carry the log's secret seal, or a crafted row could make a power cut look like
corruption on every node. The rewrite queue is synced many batches at a time, in any order, so a note (`raft/synced`) says how far it is synced, and
only what lies beyond may be cut. For the last batches, see [the end of the log](damaged-end-of-log.md).

**Test.** `crates/replica/src/tests/damage.rs`: `damage_before_the_last_batch_is_an_error_and_cuts_nothing`,
`entries_that_were_moved_are_checked_and_a_move_that_was_cut_short_is_dropped` and
`damage_at_the_end_of_an_older_file_and_a_missing_file_are_corruption`. Three more there show that torn writes are still dropped.

**Cost.** 18 bytes in each batch, two small synced writes for each 32 MB of log, and one more reading of the two newest files at a start. Earlier
directories open.
