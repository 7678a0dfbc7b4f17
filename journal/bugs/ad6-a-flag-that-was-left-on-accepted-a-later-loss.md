# ad6, ad27, fd4: an accepted loss went further than was agreed

**Who found it.** An outside review of the limits that the manual admitted.

**How it showed.** `--accept-data-loss` was left on. When two nodes later started before their volumes were mounted, the cluster went on without acknowledged rows (ad6). After a loss, `nextval` gave numbers again (ad27).

**Cause.** The flag was a plain switch. Sequences went on from the best log that was left.

**Fix.** The flag is spent once every node is up (`fleet/src/acceptance.rs`). Each node notes that on its disk, tells those that start, and forgets it at a start without the flag.
A sequencer that restarts under the flag moves each sequence on by an eighth of what it has left of an `integer`, or of what it has given out if that is more.
At first a `bigint` sequence skipped 2³⁶. A test of that fix (fd4) found that inserts of its numbers into an `integer` column then failed, so our test now casts to one.

We considered a name for the loss, which the flag would have to repeat. That would have broken the runbook's command, and blank nodes have nothing to derive a name from.

**Test.** The simulator's `flags.rs`. `a_shard_that_starts_again_empty_after_earlier_losses_has_all_its_nodes_come_up` now starts without the flag between its losses, or only the first would count.

**What is left.** A flag that is never spent, since some node stays down, still holds. So does one on a cluster of one with a damaged log. A sequence repeats if the lost disks had given out more than it skips.
The flag still does not say which rows are missing (K8): only the lost disks knew.

**Cost.** A second loss takes one more restart, if the flag was left on, or if a disk is put back that was copied while it was on. `a_shard_that_has_lost_writes_is_copied_again` met the latter, and now removes the flag before its next copy. Sequences get a gap.
