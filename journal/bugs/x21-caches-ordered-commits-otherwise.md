# Caches showed two commits in another order than PostgreSQL did

**How it showed.** A read of PostgreSQL showed B without A, and a later cached read showed A without B.

**Cause.** PostgreSQL logs a commit before it shows it. The follower applied prefixes of the log, and not every prefix is a state that
PostgreSQL was in. One stalled commit also held back all later ones.

**Fix.** The copies go from one of PostgreSQL's snapshots to another (`follow/src/follower/backlog.rs`). A commit that a snapshot does not show
is held, and later ones pass it. The held ones are stored with the position, and the slot stays before them, so the next follower
finds them again. A way that is too long for one write is gone in pieces only after every lease has ended, so that reads are relayed meanwhile.

**Test.** `crates/tributary/tests/process/follow/history.rs`, `a_commit_that_stalls_is_passed_as_in_postgresql_also_by_the_next_follower`, and the unit tests of `backlog.rs`.

**Cost.** A write waits until the stream has come as far as its snapshot, and the follower may ask PostgreSQL to flush for that. One write can
hold 110,000 changes where it would have been several. Beyond that, reads go to PostgreSQL for over a second. The position's table has more rows,
which an older follower would ignore.

**A hole in that fix.** Sessions that read on after PostgreSQL is lost need no lease, and saw the pieces that had been applied by then. The follower now gives
the catalog a new version before the first piece, so each session's next cached read waits for a barrier, or fails if there can be none. The test is
`no_session_reads_on_alone_from_a_backlog_that_is_half_applied`. It costs a session that has not read since such a catch-up its reads during a later outage.
