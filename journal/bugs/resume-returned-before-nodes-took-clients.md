# `resume` returned before the nodes took clients

**How it showed.** About one simulator seed in 3,000 failed with "a healthy node has stopped", straight after a restart of all nodes but one. No node had stopped.
`tributary resume` had said that every running node was up, while some still answered "the database system is starting up".

**Cause.** A node that starts together with the sequencer takes no clients until that has heard from every shard, or for two seconds. The sequencer calls it `up` as soon as its
replicas have caught up, which can be earlier, and `resume` asked for nothing more.

**Fix.** A node tells `resume` that it is waiting until it takes clients too (`fleet/src/resume.rs`). The simulator's check was right, and is unchanged.

**Test.** `crates/sim/tests/sim/majorities.rs`, `resume_waits_until_every_node_takes_clients`.

**Cost.** `resume` can take up to two seconds longer.
