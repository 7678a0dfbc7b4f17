# A process that restarts beside a missing node

**Vouchers were built, lost writes, and were removed.** `df0d0a84` is the last commit with them, their model and their stories. [The last section](#why-they-were-removed) says why no repair would do.

[Pledges](pledges.md) heal a crash beside a dead node from five nodes up. On three, one dead node and one `kill -9` stopped all writes until an operator ran `resume`. So did stopping
all nodes and starting all but one. Three machines cannot prove that a *disk* is current. But when only a process has ended, the machine's memory can.

## Options

| option | why not, or why |
| --- | --- |
| Pledges with no notary, given once the third's port refuses connections. | It would heal any disk. But a machine that has lost power refuses nothing, and looks like a cut, where a pledge costs availability. It does nothing for a restart of all. |
| The log's end, noted in memory with the kernel's boot id. This was the plan. | It shows only that nothing later ran *on this machine*. A replacement may have run elsewhere, and the first machine then be started again. |
| That, and a peer that has not restarted has met no later boot. | A boot can recover through the leader while its link to that peer is down. And no peer is left after a restart of all. |
| A proof on the disk, written at a clean stop. | It would outlive a reboot, but it can be copied, and so used twice: once with each peer. |
| **The log's end and the peers' *vouchers*, in memory** (`replica/src/replica/voucher.rs`) | A peer honours its voucher only for the next boot that it hears of, and every way to recover lets it hear. What it has issued is in its own memory, so it may restart too. |

The kernel's boot id proved needless, since the file goes with the kernel. A recovery by vouchers is plain Raft, so unlike `resume` it makes no leap in the term.

The first draft had a leader tell its followers of a new boot beside the entries. A leader that restarted could then replicate an old barrier and say nothing. The barrier entry itself now names the boot.

## What still needs `resume`, and why it must

- **A machine that has rebooted beside a missing one**, unless it said farewell or was pledged. In one run all three stop, and A and B start. In another all three stop, B and C start and acknowledge a write, and B's disk is put back.
  With their memories gone, A and B see the same in both. This is so for a clean stop too.
- **Nodes that were stopped one by one, if one that was stopped later is missing.** B said farewell to C, so C alone could have let B recover on any machine, and written with it. A cannot know that it did not.
  A leader that is stopping too now declines farewells, so a stop of all at once heals.
- A process that restarts within half a second of recovering, or twice before it has recovered. It has no voucher yet, or has spent it.

Two things are assumed. A machine's *memory* is not put back from a snapshot, which a running process could not notice either. And a machine is not started again after its disk was copied to another and `resume` run there,
while the peer that missed all that is its only witness.

## Checks

The model has three boots on any disk and machine, two witnesses, farewells, a change of seats, and one late message or reboot of a witness. It holds in all 2,976,354 states, and fails without any one of seven rules.
Five of those have a planted bug that a story in the simulator catches. The two about the file are tested on a real disk. The replicas' storms also restart processes on machines that had been replaced.

It costs one write of 20 bytes to memory for each sync of the log, and a file of about 4 KiB in `/dev/shm` for each data directory, which stays until the machine restarts.

## Why they were removed

The two assumptions were two ways to lose acknowledged writes that `bbb366f` did not have. The model held only because it left both out.
[Two stories](../crates/sim/tests/sim/doubles.rs) showed them at the first try. For the second, the simulator's copy of a disk was made to take the memory along.

| repair | what it leaves open |
| --- | --- |
| `resume` takes a moved disk for an accepted loss. | Everything. The first machine and its witness never hear of the `resume`. |
| A voucher is a lease by the machine's clock, which `resume` waits out. | It closes the copied disk. But a snapshot brings its clock along, and the wall clock is set right only later. |
| The lease is by the witness's clock. | A snapshot that is put back within the lease. The lease must outlast a restart, so that is many seconds. |
| That, and no node acknowledges anything without its witness until the lease is out. | A witness that is put back too. And every failover would last as long as a restart. |

No rule can do it. Call the node A, its witness C, and the missing node B. In one run all three stop, and A and C start. In another all three stop, A and B start and acknowledge a write, A's machine is put back, and A and C start.
Healing is what lets A and B go on. A and C hold the same bits in both runs, and the runs can take equally long. So whatever heals the first loses a write in the second: memory that can be put back is only another disk.

So a crash beside a dead node among three needs `resume` again, and so does a restart of all with one missing. Two voters heal the first, by pledges.

One thing is left, as in `bbb366f`: a *running* process that is put back with its memory. To itself and to C it is a process that was paused when the snapshot was taken, and a majority protocol has to go on after a pause.
