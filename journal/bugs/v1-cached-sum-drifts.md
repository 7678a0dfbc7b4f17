# A cached sum drifted for good when its key was filled during writes

**How it showed.** Two thousand users each had a cached sum of one team's payments. A writer added and removed a payment of 7 beside
one of 1000, while readers filled the keys. Afterwards some sums said 7, until they were evicted.

**Cause.** A new result has to take the changes between its fill's epoch and the step that lets it in. If its source key had a crowd,
the crowd's newer changes were put before those. A tally's changes were said to commute, but its entry was dropped, sums and all,
whenever its count passed through zero.

**Fix.** Each change in a backlog keeps its epoch, and a job sorts by it (`view/src/maintain/changes.rs`), so the order no longer depends
on who adds what first. A total is dropped only when all of its numbers are zero (`schema/src/change.rs`), so tallies do commute.

**Test.** `sim/tests/sim/rolls.rs`, `a_fill_that_joins_a_crowd_takes_its_older_changes_first`. Either half of the fix passes it, so each
has its own: `a_backlog_is_applied_oldest_first_however_it_was_put_together` and
`a_tallys_changes_commute_where_its_count_passes_through_zero`, in the two files above.

**Cost.** Eight bytes for each change that is put off.
