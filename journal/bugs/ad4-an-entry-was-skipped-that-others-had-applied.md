# ad4: an entry was skipped that other replicas had applied

**Who found it.** An outside review of the limits that the manual admitted.

**How it showed.** One node of three was started with `--skip-entry`. It came `up` without 100,000 acknowledged rows.

**Cause.** The flag alone decided.

**Fix.** A replica that reaches the entry asks the voters (`replica/src/apply/skips.rs`). It skips once all say that they do, or a majority after a `resume`. It stops if one has applied the entry. A skip is
recorded with the state, so that a replica which is past the entry can say which it did.

**Test.** `an_entry_that_another_replica_has_applied_is_not_skipped` and `an_entry_is_skipped_once_every_voter_is_told_to`, in `replica`.

**The rest.** A crash could take every store back to before a sound entry, and all then agreed to skip it. But no client hears of an entry before the sequencer has it, so that now stops the skip too.
A skip is flushed at once, so that it cannot be taken for such an entry later, and its writes are listed in `raft/set-aside`.

A test of the first fix found that a new replica waited for a dead node's consent (ru4), and was told to apply an entry which an earlier release had skipped (ru5). One recorded skip is now consent enough. And a replica that
has the flag and is past the entry discards its log that far, so a new one gets a snapshot. The tests are in `replica`'s `replay.rs`, from `an_entry_that_was_published_…` on.

**Cost.** None without the flag.
