# di2, di3, di4, di9, di10, di12, K51: an abandoned history won

**Who found it.** An outside review of disks and recovery. K51 was a known issue.

**How it showed.** A cluster had gone on from old disks, and a node returned from the history that it had left. Its forgotten `DROP TABLE` deleted all rows written since (di2). Its list of shards stopped
the sequencer (di3). Its later term stopped the majority (di4, K51). It served rolled-back rows (di9), was erased with the last copy of its own (di10), or stayed `recovering` for ever (di12).

**Cause.** Only terms told two histories of a group apart, and both use the same ones, or leap in a random order. The sequencer took whichever side had run DDL.

**Fix.** In `replica`, a leader's first entry has a random mark, and the list of those is kept with the state (`pedigree.rs`). A message carries as much of it as the receiver may lack, and is compared before
Raft sees it (`replica/strangers.rs`). A stranger counts as a blank disk, and stops once most of its group are strangers to it. If neither side has a majority, nobody is elected. `suspects_fork` and its timer are gone.

In `epoch`, once the ledger has gone on, a witness's state replaces it only if that has all of its tables and shards, and the witness is still awaited by a shard or is the majority of one. Otherwise it is kept out.
A rebuild keeps the marks that it was built from. It used to forget them, so a history that had been rebuilt passed for the future of every other.

**Considered.** Random terms in place of marks would have needed no new field. But differences between terms already mean a leap or a loss, which leaves about 12 bits.

**Test.** The simulator's `strangers.rs`, and `a_late_node_does_not_stop_those_of_a_second_resume_that_restart_with_it` in `replica`, which was an expected failure.

**Cost.** The peers' protocol changes. The stored format does not: a mark follows an empty list of commands, and the pedigree is a new key, which upgraded directories get at their next election. At first every
message carried its last reign. A leader and followers that share its reign now leave it out, so the cost in steady state is one byte. Speed was not measured.
A node that joined in lost epochs, and comes after the cluster has gone on, no longer brings its DDL back.

**What is left.** Histories that had both run before the upgrade, or that parted over 1,024 elections ago, are told apart only by their terms, as before.
