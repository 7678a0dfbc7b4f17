# Behind a slow link, a very large write cost a node its keys

**How it showed.** In the simulator, a node with one resident key needed over three seconds to learn the 32,000 keys that a write had changed. Its hits waited, and after four seconds it evicted its key, which was not among them.

**Cause.** When a frame cannot list a write's keys, the node asks the shard, and was told of them all.

**Fix.** The question carries a *sieve*, with a bit set for each key that the node reads (`shard/src/sieve.rs`). The shard names only the keys that pass: one in sixteen of the others at most, if the node reads up to 65,000.

**That was not enough.** A sieve has at most 128 KiB, since one goes with each question. With 400,000 keys a third of the others pass, and from a million on there is no sieve.

**Second fix.** A node that has waited a second also names the keys of the results that were read in the last second, up to 4,096 keys, and pulls their changes on another lane (`view/src/maintain/salvage.rs`).
At 2.4 s it goes on with those alone. Its other results of that source become [stale](x55-a-truncate-took-a-caches-keys.md): they stay resident, and each is computed afresh at its next read.

- *A shorter answer*, such as a filter of the changed keys at a byte each (reasoned). It would move the bound about tenfold. But to compare two large sets takes some bits for each key, so some link is always too slow.
- *Letting writes wait for as long as the node makes progress* (reasoned). One slow link would stop the whole cluster's writes.
- *Parking the other results until the long answer has come* (reasoned). It would spare them their refill, but takes a log for each of a million keys.

**Tests.** In `crates/sim/tests/sim/burdens.rs`: `hits_go_on_while_a_node_takes_over_three_seconds_to_learn_the_keys`, and, with the sieve off to stand for such a node,
`hits_go_on_behind_a_slow_link_on_a_node_that_reads_too_many_keys_to_say_which` and `a_node_that_learned_only_of_the_keys_in_demand_is_right_about_the_others_too`.

**Cost.** The question has a new field, of 1 to 128 KiB. A step that has to ask first goes through up to a million of the node's keys. One that waits a second goes through its results too, and the shard through the write once more.
