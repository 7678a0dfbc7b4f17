# `bench overload` counted refusals of keys that were on no node

**How it showed.** With little memory, the scenario missed its bar that no read of a resident key is refused.

**Cause.** The measure. It took all 300 watched keys for resident, but they compete for memory like any others, and a missing key may be refused.

**Fix.** The scenario has its nodes log each coming and going of a watched key, and notes when each refused read was sent and answered. A refusal is left out only if no node held
the key for all of that time (`bench/src/command/scenario/residency.rs`). All still count if nothing was evicted, or if the logs are missing or name no key.

**Test.** `only_a_key_that_no_node_held_throughout_may_be_refused`, in that file. With 2 MiB for results and 6,000 connections, 820 reads were refused, none of a key that a node held.
With [the question to other nodes](a-key-was-refused-while-another-node-had-it.md) taken out, the bar was missed: 222 of 430 were of such keys.

**Cost.** None outside this scenario, since the lines are logged only under a filter that asks for them.
