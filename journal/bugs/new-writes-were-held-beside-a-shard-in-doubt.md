# A new write that named a leaderless shard locked its rows on the healthy ones

**How it showed.** Eight nodes restarted after a power cut, with every disk intact. One shard's replicas were up but could not elect a leader. An `INSERT` of rows for both shards, begun
ten seconds later, ended in `40003`, and its rows on the healthy shard could not be written until the other had a leader. Each such write locked more.

**Cause.** The fix for [lost decisions](lost-decisions-of-the-sequencer.md) held every write across shards that named a shard in doubt, and ignored its timeout.
Only one that was in flight when the sequencer started can have been decided by a lost epoch. A gateway refuses a write at once only if most of a shard's replicas are down.

**Fix.** A transaction's id carries 24 bits of the mark of its gateway's newest epoch. The ledger notes the marks that are drawn while it has doubts, and does not hold what began
under one of those (`epoch/src/sequencer/doubt.rs`). Another start on doubtful disks holds these too.

**Test.** `crates/sim/tests/sim/histories.rs`: `a_new_write_that_names_a_shard_in_doubt_leaves_no_locks_on_the_others`.
`crates/epoch/src/sequencer/ledger/tests.rs`: `a_transaction_is_held_only_if_it_began_before_the_last_start_on_doubtful_disks`.

**Cost.** An id has 71 random bits beside its gateway and that mark, where it had 95. The record of the doubt has one more field.
