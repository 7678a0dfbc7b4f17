# A pool missed a write when the root failed beside a relay

**How it showed.** In the simulator, the root and one other node failed at random, overlapping times. In 2 of 135 rounds a healthy node below a paused relay missed a write
that had been acknowledged, with no error.

**Cause.** There were two. A root that was itself cut off for 200 ms took its unanswered warnings to mean that the others had stalled, and on its return settled without the node that
had no relay. And a node that was elected root stopped trailing at once, although it lacked frames that had settled without it.

**Fix.** A warning's wait runs only while most of the sequencer's voters are heard from (`epoch/src/relay/absences.rs`). A new root notes the sequencer's newest epoch:
it trails until it has that, raises its floor to it, and tells those who ask no less.

**Test.** `crates/sim/tests/sim/pools.rs`: `a_root_that_was_cut_off_for_a_moment_warns_the_others_again`, `a_node_that_is_made_root_while_it_trails_hides_nothing`.

**Cost.** If most voters are below relays that fail, writes wait one heartbeat (100 ms) longer.
