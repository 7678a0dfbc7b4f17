# The follower could acknowledge a commit that waited for a standby

**How it showed.** With a proxy that showed the follower an older `synchronous_standby_names`, a commit returned with no second copy.

**Cause.** The follower read the setting, and then confirmed a position. If the setting came to match it in between, that counted as a standby's word.

**Fix.** While the setting names any standby, a position is confirmed only once every transaction that was open when it was reached has
ended. A commit that waits is one of those.

**Test.** `crates/tributary/tests/process/follow/tampered.rs`, `a_commit_that_waits_for_a_standby_is_not_confirmed_whatever_the_setting_was`.

**Cost.** With synchronous standbys, the slot moves a second later, and not at all during a long transaction that has written. PostgreSQL keeps
that log anyway, but a follower that takes over meanwhile is sent it again.
