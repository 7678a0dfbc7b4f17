# A node that was marked slow missed acknowledged writes

**How it showed.** With 200 ms each way on one node's links, 19 of 20 reads there lacked the write that had just been acknowledged.

**Cause.** Its reads asked its parent how far the others were, but gave the question only 150 ms, and then went on with the old floor.
The parent might itself have been left behind. On fewer than five nodes, where none is marked, such a node asked nobody.

**Fix.** The question goes to the root, by other ways too if that is silent, and has no deadline but the statement's (`epoch/src/trailing.rs`). A read goes on without
an answer only on a node that has no sign of a root, which is one that is cut off. A node that is late and not marked is [warned](p5-a-failed-relay-hid-writes-below-it.md), and does the same.

**Test.** `crates/sim/tests/sim/pools.rs`: `a_node_behind_a_very_slow_link_waits_for_its_answer`.

**Cost.** A read on such a node takes up to two of its round trips, however long those are, or gets `40001` at its timeout. The root answers all the questions,
so from nine nodes on each node spaces them as epochs are spaced.
