# A timed-out write still landed across an election of the sequencer

**How it showed.** In the simulator, in three ways.

- The sequencer's leader died while most nodes stood still, so the next one's clock began seconds behind. A write that had got `40003` then arrived, and landed on top of
  the client's next one, as in [p9](p9-timed-out-write-landed-later.md). So did a write across shards.
- A shard's leader that heard everything 4 s late, and had not been told the time in that term, took such a write too.
- A leader that had not been told the time turned away every write with under 2 s left, and the others of its batch with it.

**Cause.** A cutoff did not say on which term's clock it was, and a leader that did not know the time guessed it.

**Fix.** A call names its clock, and a prepare has a cutoff too. A leader that has no bound on that clock does not guess. It declines, and says what its own clock shows, and the caller at once sends
the call again with cutoffs on that (`Clock`, in `shard/src/messages.rs`). The sequencer's answer is used for 100 s at most, since the allowance for drift grows.

**Test.** `crates/sim/tests/sim/cutoffs.rs`. Its last test is of no bug: a commit whose client has left asks for no abort, and its locks go at its deadline, as if its node had died.

**Cost.** A write takes one more round trip just after an election of the sequencer, and for as long as its shard's leader cannot reach the sequencer's directly. Both calls
between nodes have new fields, and there is one more way to decline them.
