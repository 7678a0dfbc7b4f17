# Behind a slow link, a very large write cost a node its keys

**How it showed.** In the simulator, a node with one resident key needed over three seconds to learn the 32,000 keys that a write had changed. Its hits waited, and after four seconds it evicted its key, which was not among them.

**Cause.** When a frame cannot list a write's keys, the node asks the shard, and was told of them all.

**Fix.** The question carries a *sieve*, with a bit set for each key that the node reads (`shard/src/sieve.rs`). The shard names only the keys that pass: one in sixteen of the others at most, if the node reads up to 65,000.

**Still open.** A sieve has at most 128 KiB, since one goes with each question. With 400,000 keys a third of the others pass, and from a million on there is no sieve. Such a node can still be too slow.
`hits_go_on_behind_a_slow_link_on_a_node_that_reads_too_many_keys_to_say_which` is the expected failure. It and the two tests of a slow answer turn the sieve off, to stand for such a node.

**Test.** `crates/sim/tests/sim/burdens.rs`: `hits_go_on_while_a_node_takes_over_three_seconds_to_learn_the_keys`.

**Cost.** The question has a new field, of 1 to 128 KiB. A step that has to ask first goes through up to a million of the node's keys.
