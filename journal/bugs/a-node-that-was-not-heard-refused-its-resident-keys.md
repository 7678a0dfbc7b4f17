# A node that could hear but not be heard refused its resident keys

**How it showed.** In the simulator, all that one node sent was lost, while it still received. Every read of a resident key there waited for its statement timeout and
got `40001`, for as long as the fault lasted. It came with the [warnings](p5-a-failed-relay-hid-writes-below-it.md).

**Cause.** A node that trails asks the root before each read, unless it has no sign of one. The root calls on a node that is marked down, so this one always had a sign,
and each call showed that it was behind, which counted as a new warning. Its questions never arrived.

**Fix.** Each pulse says whether its receiver is being heard, all the way to the root, and those calls say that it is not. A read waits for an answer only on a node that is
heard, or has lately been warned by the root itself (`Relay::must_ask`). Any other is cut off, and answers from the past.

**Test.** `crates/sim/tests/sim/pools.rs`: `a_node_that_hears_but_is_not_heard_answers_from_the_past`, for one node, and for a relay with those below it.

**Cost.** Such a node's reads still wait once, for about 1.4 s, until it has been marked down and the warnings end. The peer protocol has a new field.
