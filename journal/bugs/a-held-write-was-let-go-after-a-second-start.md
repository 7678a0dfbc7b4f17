# A held write was aborted after a second start on old disks

**How it showed.** By reading, and then in the ledger's model; never on running nodes. A write across shards A and B is held after the sequencer restarts. A is heard, and prepares it only
past its deadline. B is heard, and it commits. Then most voters' disks go back to before A's vote. If B was now heard before A, the write was aborted, although a client may have been told of its commit.

**Cause.** A's second doubt began after the write's deadline, so only B held it. A deadline shows that a write was decided only if it was not held at the time.

**Fix.** A write that was held stays so until none of its shards is in doubt, and a rebuild counts it as open (`goes_on_holding` in `epoch/src/sequencer/doubt.rs`).

**Test.** `crates/epoch/src/sequencer/ledger/tests.rs`: `a_held_transaction_waits_for_a_shard_that_is_in_doubt_again`.

**Cost.** Such a write keeps its locks until A has a leader again. The record of the doubt has one more field.
