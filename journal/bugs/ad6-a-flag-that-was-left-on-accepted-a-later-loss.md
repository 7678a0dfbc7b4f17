# ad6, ad27, fd4: an accepted loss went further than was agreed

**Who found it.** An outside review of the limits that the manual admitted.

**How it showed.** `--accept-data-loss` was left on. When two nodes later started before their volumes were mounted, the cluster went on without acknowledged rows (ad6). After a loss, `nextval` gave numbers again (ad27).

**Cause.** The flag was a plain switch. Sequences went on from the best log that was left.

**Fix.** The flag is spent once every node is up (`fleet/src/acceptance.rs`). Each node notes that on its disk, tells those that start, and forgets it at a start without the flag.
A sequencer that restarts under the flag moves each sequence on by an eighth of what it has left of an `integer`, or of what it has given out if that is more.
At first a `bigint` sequence skipped 2³⁶. A test of that fix (fd4) found that inserts of its numbers into an `integer` column then failed, so our test now casts to one.

We considered a name for the loss, which the flag would have to repeat. That would have broken the runbook's command, and blank nodes have nothing to derive a name from.

**Test.** The simulator's `flags.rs`. `a_shard_that_starts_again_empty_after_earlier_losses_has_all_its_nodes_come_up` now starts without the flag between its losses, or only the first would count.

**The rest.** The flag was never spent while a node stayed down. It now is once every group has a majority that is up. A lone node opened a damaged log before it looked at its note, and now looks first.
Tests of the first fix found that a new disk forgot being told that the flag was spent (ru2), that a node went on obeying it until its restart (ru8), and that a lone node could not clear its note to accept a second loss (ru7). The tests are in `flags.rs`, and `a_flag_that_was_left_on_a_lone_node_accepts_no_later_loss` in the process tests.

**K8.** A shard that goes on without writes that the sequencer still knows of now logs which shard, and which entries of its log. It cannot name the rows: only the lost disks had them, and frames keep only hashes of most keys, for ten seconds.
For the same reason, a sequence repeats if the lost disks had given out more than it skips.

**Cost.** A second loss takes one more restart, if the flag was left on, or if a disk is put back that was copied while it was on. `a_shard_that_has_lost_writes_is_copied_again` met the latter, and now removes the flag before its next copy. Sequences get a gap.
