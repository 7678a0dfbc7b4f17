# A token of a lost epoch was answered without its write

**How it showed.** Most of the sequencer's disks went back to just before a write across shards, and one of its shards stayed missing. The write was held and kept,
but a read with its token showed the old rows.

**Cause.** A token was only the number of an epoch, and the numbers of lost epochs are used again.

**Fix.** A token also carries part of its epoch's mark (`epoch/src/token.rs`). If a node has another epoch under that number, the session waits until the sequencer has heard every shard, and
reads from there on, or gets `40001`. It passes the token on as it got it meanwhile. New tokens do not wait. A token of an earlier version has no mark, and waits while any write is held.

**Test.** `crates/sim/tests/sim/histories.rs`: `a_token_is_honoured_while_a_shard_of_its_write_is_missing`, which had been an expected failure, and
`only_a_token_of_a_lost_epoch_waits_for_the_missing_shard`.

**Cost.** A token is eight digits longer; earlier ones are still taken. The sequencer's reply has one more field.
