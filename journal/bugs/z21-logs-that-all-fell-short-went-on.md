# Nodes that had all lost the ends of their logs went on without those writes

**How it showed.** Three nodes were killed, and the last quarter of each log was cut off. Each logged that it had lost its last writes. They then served, a
quarter of the acknowledged rows short. With all three `raft` directories removed, a young cluster came up with no tables. That is more damage than any write is promised to survive, but the cluster should have stopped.

**Cause.** Such a disk [counts as an old one](damaged-end-of-log.md), and old disks are found out by a node that knows more. There was none.

**Fix.** A node remembers that its log fell short, or was missing beside its store, until it is `up` again, and says so when the sequencer's leader asks. If most voters do, that leader makes no
epoch unless a majority of every shard is whole (`epoch/src/sequencer/inquest.rs`), or the loss is accepted. Shards need no such rule: a whole sequencer knows how far each had got.

A node that was killed between making a new log and first writing to it forgot that the old one was missing, and three such nodes served 176 of 334 rows short.
So a blank log also falls short if the store [has the mark of another](z22-an-older-log-passed-for-the-latest.md).

**Test.** `crates/tributary/tests/process/majorities.rs`: `nodes_that_have_all_lost_the_ends_of_their_logs_do_not_go_on` and `nodes_that_have_all_lost_their_logs_do_not_go_on`.
`crates/replica/src/tests/damage.rs`: `a_blank_log_in_the_place_of_another_falls_short_until_it_has_recorded_that`.

**Cost.** Two such logs of three now need `--accept-data-loss` even if the third has everything, as two empty disks do, since nothing shows that it has. A node's answer to the sequencer has one more field.
