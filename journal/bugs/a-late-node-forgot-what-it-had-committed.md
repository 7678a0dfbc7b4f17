# After a power cut, a `resume` on old disks overwrote the missing node

**How it showed.** In the simulator. The power was cut, all disks but a missing node's went back, and an operator said that they were current. That node had the only copy of the later writes, and was overwritten when it returned.

**Cause.** After a `resume`, a late replica [stops only for entries that it has committed](late-log-was-erased-after-a-resume.md). The commit index reached the disk only with a vote, a membership or a flush of the store, so a crash could lose minutes of it.

**Fix.** A shard's commit index is now saved with the next entries, or at the next tick if none come (`replica/src/storage.rs`). One lost entry that is known to be committed keeps the whole log.

**Test.** `crates/sim/tests/sim/resumes.rs`: `a_late_log_is_kept_after_a_power_cut_and_a_resume_on_old_disks`. That a node with nothing to keep still returns: `a_dead_leader_comes_back_by_itself_after_a_resume_on_current_disks`.

The test of two histories in `histories.rs` had passed only through this bug. It ran `resume` on old disks to read a message, and a shard lost a committed entry by that. It now only asks, and
`a_resume_between_two_histories_stops_only_the_nodes_whose_entries_it_lost` has the old story.

**Cost.** A record of under a hundred bytes or so with most writes to a shard's log, and up to ten more syncs a second on each node, for which nothing waits. It was not measured. No format changes.

## What is left, and why

A replica can have an entry and not know whether it is committed. Take two stories that end with its crash at that moment. In one, the entry reached no other disk, and the others resume on current disks.
In the other, it reached a second disk and was acknowledged, and that disk is then put back to before it. All disks are the same in both, so the replica does the same in both. To close the gap, every write would have to wait until *all* replicas had synced its commit, and one dead node would stop all writes.

So the operator's word decides, and each choice is wrong in one story. Both are known issues, with expected failures in `resumes.rs`.

- After a plain `resume` the replica rejoins, as is promised for current disks. If they were old, and it had not saved the commit of even the first lost write, those writes are overwritten.
- Under `--accept-data-loss` it stops, since the disks may be old. If they were not, it has stopped for nothing.

That rules out telling the two apart, and so serving those writes.

## Setting aside what is overwritten

That would not give the write back to the cluster: its clients have read and written without it since the `resume`. It could only let an operator look it up. An entry is a command against the state before it, and no row,
so only a node can read it, by applying it. We tried in the simulator what has to be kept for that. Each copy was taken before the node's return, and started among empty nodes under `--accept-data-loss`.

| What was set aside | Outcome |
|---|---|
| The whole log, beside the store as it had gone on | The new history, without the write |
| The whole log, whose start had been discarded, beside an empty store | The cluster did not come up |
| The whole data directory | The write is there |

So the overwritten entries are of no use alone. A node would have to copy its store and log before it rejoins, and also when the disks *were* current and it has only a dead leader's last entries, since it cannot tell.
That needs up to twice the disk, and keeps it from a shard that is one replica short. It was not built. The runbook tells an operator who doubts a disk to make that copy, and how to read it.
`a_copy_of_the_late_disk_gives_back_the_write_that_was_overwritten` checks that. The bug stays open.
