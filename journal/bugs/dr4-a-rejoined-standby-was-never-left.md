# The cluster stayed for good on a primary that had rejoined as a standby (dr4)

**Found by** an outside review of following, in the fix for fo2.

**How it showed.** After a crash, a promotion and `pg_rewind`, every write got `25006`, and `follow` with the same URL was refused.

**Cause.** The follower stored its server's timeline before it noticed that this was a standby. No host was then on a later one. The earlier test passed only because its standby still had the slot.

**Fix.** The follower asks first. It costs one query at each start.

**Test.** `a_primary_that_rejoins_without_its_slots_is_left_unasked`.
