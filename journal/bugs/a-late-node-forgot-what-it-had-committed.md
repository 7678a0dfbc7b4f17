# After a power cut, a `resume` on old disks overwrote the missing node

**How it showed.** In the simulator. The power was cut, all disks but a missing node's went back, and an operator said that they were current. That node had the only copy of the later writes, and was overwritten when it returned.

**Cause.** After a `resume`, a late replica [stops only for entries that it has committed](late-log-was-erased-after-a-resume.md). The commit index reached the disk only with a vote, a membership or a flush of the store, so a crash could lose minutes of it.

**Fix.** A replica [sets aside whatever it drops](#setting-aside-what-is-overwritten) from the end of its log, and rejoins (`replica/src/cuts.rs`).

**First attempt.** A shard's commit index was saved with the next entries, or at the next tick if none came. That left a tenth of a second, and cost up to ten more syncs a second on each node. The tick's
write is gone; `bbb366f` is the last release that has it.

We took out the other half too, and put it back. Without it a crash forgot up to 32 MiB of commits. Replicas of a second `resume` that restarted beside one of the first could then be overwritten, where they had stopped, and every snapshot
after a crash first had to transcribe all that. It costs no sync.

**Test.** `crates/sim/tests/sim/resumes.rs`: `a_late_log_is_kept_for_a_write_that_was_acknowledged_just_as_the_power_failed`, as a voter and as a spare, and `a_late_log_is_set_aside_though_the_others_have_discarded_theirs`.

The test of two histories in `histories.rs` had passed only through this bug. It ran `resume` on old disks to read a message, and a shard lost a committed entry by that. It now only asks, and
`a_resume_between_two_histories_stops_only_the_nodes_whose_entries_it_lost` has the old story.

## Why the replica cannot tell

A replica can have an entry and not know whether it is committed. Take two stories that end with its crash at that moment. In one, the entry reached no other disk, and the others resume on current disks.
In the other, it reached a second disk and was acknowledged, and that disk is then put back to before it. All disks are the same in both, so the replica does the same in both. To close the gap, every write would have to wait until *all* replicas had synced its commit, and one dead node would stop all writes.

That rules out telling the two apart, and so serving those writes.

## Setting aside what is overwritten

That would not give the write back to the cluster: its clients have read and written without it since the `resume`. It could only let an operator look it up. An entry is a command against the state before it, and no row,
so only a node can read it, by applying it. We tried in the simulator what has to be kept for that. Each copy was taken before the node's return, and started among empty nodes under `--accept-data-loss`.

| What was set aside | Outcome |
|---|---|
| The whole log, beside the store as it had gone on | The new history, without the write |
| The whole log, whose start had been discarded, beside an empty store | The cluster did not come up |
| The whole data directory | The write is there |

So the entries are of no use to another node. From that we first concluded that a node would have to copy its store and log before it rejoins, with up to twice the disk, and left the bug open.
That was wrong: an operator needs to *read* the writes, not to run them, and a shard's command names its table and holds its values.

| How to keep them | For | Against |
|---|---|---|
| The whole directory | Whole rows | Twice the disk, after every harmless `resume` too |
| The entries' bytes, and a command that prints them | Exact | One more stored format to migrate, and it needs the catalog of that time |
| **A transcript, in JSON lines** | Needs no tool and no migration | An `UPDATE` that the shard computes shows its expression, not the row |

A log loses its end in four ways, and all go through `Storage::cut_after`: a leader's entries replace it, a snapshot does, the replica is released, or the log does not meet the store when it is opened. The log's writer
reads the entries from the disk and syncs their transcript before it makes the write that cuts them. The sequencer has no transcript, since what it loses is made up for.

Every deposed leader drops entries, so an alert for each would be noise. A transcript is `lost-*` only if the group's term has leapt since the last entry that is kept, which only a `resume` or an accepted loss does, or if the log was ahead of
the store. Those are never deleted, and a node stops if they reach 1 GiB. The others are `dropped-*`, of which the newest 64 MiB are kept.

Under `--accept-data-loss` a replica with a longer log still stops. The operator has then said that disks are bad, and a directory that can be started is worth more than a transcript.

**Cost.** Nothing on a write's path, and fewer syncs than before. While a transcript is written, the node's other logs wait.

**Who tried to break it.** Someone else read how a log's end is set aside, for a cut that comes before its transcript or an entry that cannot be put into words, and found neither. They also [made its test stricter](../changed-tests.md).
