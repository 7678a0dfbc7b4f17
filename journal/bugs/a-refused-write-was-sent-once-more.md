# A write was refused while its prepare was being sent again

**How it showed.** In a test that counts messages: a write across shards was aborted, its shards declined it without a vote, and it got `40001` with a second prepare on its way to each.
Had all of them prepared, a sequencer that then lost the abort would have committed it. That ending was not staged.

**Cause.** The refusal rested on a shard's never having voted, but the loop that had just learnt so called it again before the refusal was given.

**Fix.** Once the attempt is aborted, a shard that is sure not to have voted is not asked again (`shard/src/client/transaction.rs`).

**Test.** `crates/shard/tests/cluster/writes.rs`: `no_prepare_is_on_its_way_when_a_write_that_no_shard_voted_on_is_refused`.
