# A key that one node had was refused through the others, beside a lost shard

**Found by** an outside test of lost shards (nb4).

**How it showed.** Among six nodes, three were killed. The node through which 30 keys had been read went on answering them. The other two refused half with `40001`.
`a_busy_node_asks_the_owner_of_a_key_whose_shard_is_gone` had shown the same, and had twice been loosened to pass.

**Cause.** A node whose fill failed asked only the key's owner, which is a replica of the key's shard and so was lost with it. Owners also send no result of over 4 MiB, and no part of a sorted list.

**Fix.** Before it refuses a read for want of a shard, a node asks all live nodes which of them have the key, and then each of those for its rows, whatever their size (`view/src/serve/mod.rs`). A list is asked for whole, and then part by part.

**Test.** `crates/sim/tests/sim/holders.rs`: `keys_and_lists_are_answered_by_whichever_nodes_have_them` and `a_result_is_sent_however_large_it_is_if_its_reader_cannot_fill_it`. The test in `excerpts.rs` again allows no refusal.

**Cost.** Nothing for a read that was answered before. A refusal takes one more round trip, or a quarter of a second beside a silent node that still counts as live.
