# A witness that came late stopped all the sequencer's voters

**How it showed.** Of eight nodes, the five voters came back on old disks while the other three were paused. When those woke, all five exited with
"another machine has since joined" and status 3, after which systemd leaves a node off. No row was lost.

**Cause.** With no witness in reach, the sequencer goes on from its old term and epoch, and neither leaps. So the new boots ranked below the dead ones
that the paused nodes remembered.

**Fix.** A boot that is outranked still ends at once. But if the news came with the first word of a member that it had never heard of, even at second hand,
it starts again by itself, and joins with a higher rank (`host/src/boots.rs`). That is a crash and a restart, and so always safe.

**Test.** `crates/host/tests/peers.rs`: `a_boot_may_start_again_if_only_a_member_that_was_away_knew_of_its_rival`. It covers the decision, not the restart.

**Cost.** A machine that really was replaced takes its name back once, and its successor stops, if some member was out of reach for all of its run and
has returned since.
