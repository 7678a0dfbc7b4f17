# One call of `to_regtype` took all of a node's memory

**How it showed.** `SELECT to_regtype('int' || repeat(' []', 200000))` ended the node. `to_regclass` of 60 million dots took 1.4 GB.

**Cause.** Each ` []` was read by a recursive call that kept its own copy of the rest. A qualified name was split into all of its parts before they were counted.

**Fix.** The brackets are stripped in one pass, and a name fails at its second dot. Looking a name up among all relations now also
counts on the meter, so a statement that does so for each row notices its timeout.

**Test.** `crates/sim/tests/sim/answers.rs`, `a_name_is_read_in_one_pass`. It shows the new reading of brackets; it does not measure memory.
