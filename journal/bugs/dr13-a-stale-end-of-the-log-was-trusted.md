# `follow` trusted an end of the log that was seconds old (dr13)

**Found by** an outside review of following, in the fix for fa3.

**How it showed.** The follower and a standby stopped hearing from the primary, which acknowledged writes for two seconds and crashed. `follow` with the same URL moved to the standby with no word.

**Cause.** The last end that the follower had seen was kept whenever the server was next found down, however long before that had been.

**Fix.** It is forgotten once the follower has not looked for a second. The operator then has to leave the old host out of the URL. An asynchronous standby can still lack that last second, which no node can see.

**Test.** `a_primary_that_died_while_the_follower_heard_nothing_is_not_left_by_the_same_url`.
