# ad4: an entry was skipped that other replicas had applied

**Who found it.** An outside review of the limits that the manual admitted.

**How it showed.** One node of three was started with `--skip-entry`. It came `up` without 100,000 acknowledged rows.

**Cause.** The flag alone decided.

**Fix.** A replica that reaches the entry asks the voters (`replica/src/apply/skips.rs`). It skips once all say that they do, or a majority after a `resume`. It stops if one has applied the entry. A skip is
recorded with the state, so that a replica which is past the entry can say which it did.

**Test.** `an_entry_that_another_replica_has_applied_is_not_skipped` and `an_entry_is_skipped_once_every_voter_is_told_to`, in `replica`.

**What is left.** If every replica is given the flag, and a crash has taken all of their stores back to before the entry, none knows that it once survived it. A skip by an earlier release has no record, so a replica that
has to replay that entry stops.

**Cost.** None without the flag.
