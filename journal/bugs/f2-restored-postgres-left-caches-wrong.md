# After PostgreSQL was put back to a snapshot, caches kept the undone history

**How it showed.** A restored server that had written enough log before the follower reached it was followed on from the old
position. Undone rows stayed, and new ones never came.

**Cause.** A slot behind the position was taken for the same history, but a copy of the disk has the slot, the system id and the
timeline too.

**Fix.** The end and the time of the last streamed commit are stored with the position. A follower starts the stream at the slot,
and up to the position must find that commit last, or none if it is older than the slot. Otherwise all is copied again. Each copy
commits a logical message, so that a history without its snapshot shows too. Messages are dropped unread.

**Test.** `crates/tributary/tests/process/follow/history.rs`,
`a_postgresql_that_is_put_back_is_copied_again_and_one_that_restarts_is_not`.

**Cost.** The position's table has a second row. A new follower reads about a second of the stream again, and more after
PostgreSQL restarts. An older data directory opens, and copies its tables again once, which also mends what this bug, f4, f12 or
f14 left there.

**A hole in that fix.** After an older snapshot had been copied again, a newer one was followed with no copy if its slot lay between
our last commit and our position. A new slot now comes with an `ALTER PUBLICATION` that changes only the publication's identity,
provided that the cluster's role owns it. See `a_postgresql_that_is_put_back_and_then_forward_is_copied_again`.
