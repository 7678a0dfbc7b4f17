# Rewriting a large table stopped following for good

**How it showed.** After a large materialized view was refreshed, the follower started over every 30 seconds, and no cache was
used again.

**Cause.** The WAL sender says nothing while it goes through a rewrite. The follower took that for its death, and began again from
before the same commit.

**Fix.** After 30 seconds of silence it asks, on another connection, whether the slot is still in use, and goes on waiting if so.
A sender that cannot hear us has timed out by then.

**Test.** `crates/tributary/tests/process/follow/harmless.rs`, `a_sender_that_is_silent_but_there_is_waited_for`. It sleeps for 32
seconds.
