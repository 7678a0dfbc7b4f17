# A key was refused for overload while another node had it

**How it showed.** With full caches, `tributary bench overload` missed its bar that no resident key is refused. That was [put down to evictions](scenarios-could-not-fail.md).
A trace of each watched key on each node showed otherwise: in two runs, 107 of 115 and 197 of 226 refused reads were of keys that some node held for the whole of the read.

**Cause.** Each node decides by itself what to keep, so a key's owner can evict it, or restart, while the others keep their copies. A reader looked only on its own node and at the owner.

**Fix.** Before a read is refused for overload, all other nodes are asked whether they have its key (`view/src/serve/elsewhere.rs`). If one has, the read is
[owed](k7-resident-keys-refused-beside-misses.md) its answer. In two more runs, none of 216 refused reads was of a key that any node held throughout: 190 were nowhere, and 26 came or went during the read.
The bar [no longer counts those](overload-counted-keys-that-were-nowhere.md).

**Test.** `crates/sim/tests/sim/herds.rs`: `a_key_that_only_another_node_than_its_owner_has_is_not_refused`.

**Lists.** One was still refused if other nodes had only its cheap parts. Now it is owed its answer if each part is on some node (`List::answer_if_resident`). One part is asked about first, so that a cold
list adds only one hash to a question. The test is `a_list_whose_cheap_parts_only_other_nodes_have_is_not_refused`.

**No rows come from the other node.** It only says that it has the hash, and the key is filled here, at the reader's own epoch. So a shared hash or an old copy can spare a miss its refusal, but cannot change an answer.
None of the first 100 seeds got as far as asking, so there are now [swamped ones](../../crates/sim/README.md#a-run). The first 16 ask about 9,000 times, and find about 1,300 keys.

**Cost.** A refusal comes one round trip later, and up to a millisecond more for each node of the cluster, or 250 ms if a node is silent and not yet down. The questions go in batches,
so an overloaded node makes up to a thousand more calls a second. That was not measured on a large cluster. There is a new message.
A list whose first part is found takes a second round trip.
