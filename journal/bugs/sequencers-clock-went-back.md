# A sequencer that stopped for a while set its clock back

**How it showed.** In the simulator. Nodes with another history stopped the sequencer for some 25 s, and were then taken away. It went on in the same term with its clock 18 s behind.
Nodes that had run throughout went on counting for up to a minute, so their cutoffs were that much too late for a shard's leader that had started since. A write that had got `40003`
could then land on a later one, as in [p9](p9-timed-out-write-landed-later.md). Only the clock was reproduced, and not such a write. No write that got `40001` could be applied, and none twice:
a refusal is an entry in the shard's log, and answers with the earlier result if there is one.

**Cause.** After each stop the leader began its clock as if it had just been elected. A cutoff names its clock by the term, which had not changed.

**Fix.** The leader keeps the origin of its clock for as long as its pulses have the same term (`go_on_from`, in `epoch/src/sequencer/service.rs`). A rebuild changes that term.

**Test.** `crates/sim/tests/sim/histories.rs`: `a_sequencer_that_stops_and_goes_on_in_the_same_term_keeps_its_clock`.
