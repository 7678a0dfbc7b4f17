# A write that waited for a lost shard stopped the other shards for seconds

**How it showed.** A `TRUNCATE`, or a `SERIALIZABLE` commit that had searched, was sent just after a shard lost its majority. It locked all the other
shards, and kept them for its full four seconds, although the loss was known after about one. Writes to those shards waited meanwhile. A very large write could keep its locks for ten.

**Cause.** A write across shards was refused if a shard was known to be lost when it began. Once it had been prepared somewhere, only its deadline or its gateway's death ended it.

**Fix.** The sequencer's leader aborts an undecided write as soon as one of its shards has no majority, as it does one whose gateway is down (`orphans`, in `epoch/src/sequencer/ledger.rs`).
One that an earlier sequencer may have decided is still held for that shard.

**Test.** `crates/sim/tests/sim/outages.rs`, `a_write_that_waits_for_a_lost_shard_soon_releases_the_others`.

On seven real nodes, the longest wait of a write to a healthy shard went from 3.6 s to 1.0 s. That second, until the loss is known, remains.

**Cost.** Such a write gets `40001` even if the shard would have been back before its deadline.
