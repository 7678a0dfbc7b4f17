# A timed-out write still landed if its leader had lagged for a minute

**How it showed.** With a leader that had heard everything 250 ms late for 100 s, a write that had got `40003` landed on top of the client's next one, as in [p9](p9-timed-out-write-landed-later.md).

**Cause.** The leader told the time by the promptest pulse of the last 30 to 60 s. Pulses show only how early it is at least.

**Fix.** Each node also asks the sequencer's leader for the time, and counts on from when it asked (`epoch/src/ceiling.rs`). That shows how late it is at most, however slow the link,
and a leader refuses writes by it. From a change of the sequencer's leader until its first answer, one round trip, a node assumes that its pulses are 2 s late. A write with less time than
that left is turned away as busy, and its caller sends it again. Others go ahead, so a failover takes no longer. A question to the old leader no longer holds up the first to the new one.
That assumption [was wrong too, and is gone](p9-cutoffs-named-no-clock.md).

**Test.** `crates/node/tests/isolation/tokens.rs`: `a_leader_that_has_heard_everything_late_for_minutes_knows_it_too`. For that round trip, `a_leader_that_lags_knows_it_before_a_new_sequencer_has_told_it_the_time`.

**Cost.** One small call from each node every 30 s, and a few more after each election of the sequencer. A leader refuses writes earlier by up to its best round trip and 6 ms.
