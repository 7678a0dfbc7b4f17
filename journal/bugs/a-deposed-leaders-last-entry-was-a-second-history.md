# A deposed leader's last entry was taken for a second history

**How it showed.** The history check's `old-disks` fault stopped an eight-node cluster for good with "Two histories", although every node ran and nobody had made a mistake.

**Cause.** The sequencer's leader was cut off with DDL at the end of its log. The others went on, ran DDL, and lost their disks. It was elected again, which committed that entry, so both
sides had changed the catalog. Voters also handed that epoch to nodes that were behind, before the inquest had judged it.

**Fix.** Voters give out no epoch that an election committed until the new leader has added a command of its own. Epochs that no node has heard of count for nothing in an inquest: neither their
DDL nor their decisions. The rebuilt ledger forgets such DDL's answer too, so a node that asks again is not told that it was done.

**Test.** `crates/sim/tests/sim/histories.rs`: `ddl_that_a_deposed_leader_never_committed_is_no_second_history`.
