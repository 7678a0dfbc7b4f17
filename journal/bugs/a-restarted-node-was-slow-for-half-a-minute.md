# A restarted node was called slow for half a minute

**Found by** the test of the manual's rolling restart, which took a minute.

**How it showed.** After the sequencer's leader was restarted, the next leader's log called it slow for 28 s, and the manual's wait lasted as long.

**Cause.** A node that comes back stands aside for a moment, by its last plea before the stop. It was noted as a volunteer only at a second review. If it had ceased by then, it passed for one that an earlier leader had found slow, and got that probation.

**Fix.** It is noted when it is called slow.

**Test.** `a_new_leader_puts_no_node_on_probation_for_standing_aside_a_moment`, which fails without the fix.

**Cost.** None: one entry in a set, a review earlier.
