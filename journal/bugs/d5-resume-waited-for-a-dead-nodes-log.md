# `resume` waited for the log of a node that had answered and died

**How it showed.** After a power cut, the node with the longest log came up for a tenth of a second. `resume` then could not start the other two, and gave no reason.

**Cause.** A survey kept every report for ever, and supported no log shorter than the best of them.

**Fix.** Once an operator has said that the disk is current, the reports of members that have been silent for two seconds are dropped, as if they had never
answered (`Recovery::forget_reports`).

**Test.** `crates/sim/tests/sim/majorities.rs`: `the_operators_word_is_taken_although_a_dead_node_had_answered`.
