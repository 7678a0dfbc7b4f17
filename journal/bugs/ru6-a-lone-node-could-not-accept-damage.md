# ru6: a lone node could not accept damage in the middle of its log

**Who found it.** An outside run of the runbook.

**How it showed.** One flipped bit kept the node down, with or without `--accept-data-loss`. Moving `raft/` away also lost the sound writes before the damage.

**Cause.** The flag passed only a log that had lost its end. Damage that a sound batch followed was always an error.

**Fix.** Under the flag, a node without peers cuts its log at the first damage or missing file (`DiskLog::salvage`), which makes it one that has lost its end. The rest is kept as `raft/damaged-*`.
If that leaves no usable log, all of it goes to `damaged-raft-*`, and the node goes on from its store. That is so if moved entries are damaged, or if the log of that time needs files that have since been deleted.
A node with peers starts empty, as before.

**Test.** The two `a_lone_node_that_accepts_…` in the process tests' `volumes.rs`, and `a_log_is_salvaged_up_to_its_damage_in_whichever_file` in `replica`.

**Cost.** Sound batches after the damage are given up, even if the damaged one was no longer needed. One batch holds several groups' entries and votes, so nothing says which groups a later one still continues.
