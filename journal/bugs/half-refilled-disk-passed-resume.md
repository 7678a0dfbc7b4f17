# A disk that was half refilled passed `resume`

**How it showed.** Suspected from reading, and then reproduced in the simulator: an emptied node took some entries, restarted before it had recovered, and
`resume` took it for current.

**Cause.** That a log had been found blank was known only until the end of that boot.

**Fix.** The log itself lists the groups that it has lost, each until it has recovered, and says that it was blank until the node has been `up`
(`replica/src/notes.rs`).

**Test.** `crates/sim/tests/sim/majorities.rs`: `the_operators_word_is_not_taken_for_a_disk_that_is_half_refilled`.

**Cost.** One more small record in the log.
