# `now()` went back between nodes whose clocks differ (K43)

**Found by** the fix for [edited tokens](an-edited-token-moved-now.md), which admitted it.

**How it showed.** A client took its token from a node whose clock was over half a second ahead. On the next node, a row that had expired showed again.

**Cause.** Anybody can edit a token, so a time that far ahead was ignored.

**Fix.** The node asks the others, and the time counts if any clock has reached it (`gateway/src/session/clock.rs`). An edited token gains nothing that connecting to that node would not.

**Test.** `a_token_carries_the_time_of_a_node_whose_clock_is_far_ahead`, in `crates/sim/tests/sim/clock.rs`. It failed before.

**Cost.** Such a token takes a call to every node, and up to half a second if one is silent. That session's `now()` stands still until its node's clock gets there.

**Left.** The time is ignored if that node is down, or if it is over five minutes ahead.
