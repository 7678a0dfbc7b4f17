# Lines of prepares

**Problem.** A commit on one shard [hands its rows on](handovers.md) when it is proposed. One across shards kept them until an epoch had decided it, and the next holder had waited for that. So a hot row passed on
once in about 18 ms. With four shards TPC-B made 500 a second, against 2,000 and more with one. Most commits of a large cluster span shards, and its epochs are longer.

## Options

All but the last were only reasoned.

| | commits of one row in an epoch | |
| --- | --- | --- |
| Hurry a contested prepare past the tick, and grant at the decision | one | Each row's cycle is still two syncs and six hops, and every cycle pays for an epoch of its own. |
| Hand on at the prepare, and have the heir wait at its commit | one | It saves only the client's round trips. |
| Send all contested commits to one node, as one transaction | any | The cheapest in CPU. But rows must be handed on before any shard has the commit, a pass must speak for many lockers, and one node takes it all. |
| **Let a prepare build on the undecided one before it** | any | Chosen. |

## The design

- **A prepare is *in line*** if only a fault can fail any part of its transaction, its writer has locked its rows, and it is the first attempt. The leader decides, and logs that with it. It then hands its rows on.
- **It *follows* the prepares in line that have its keys** (`shard/src/machine/line.rs`). The shard derives their rows and sources into a scratch batch, and runs the ops on top. Its vote names those that it follows.
- **The sequencer commits it only with or after them** (`epoch/src/sequencer/lines.rs`), and an abort dooms all who follow. Readers already added a moment's prepares in the order of the log, so they did not change.
- **An heir's commit is a prepare even if it has one shard.** A plain write would wait for the outcome, and end the line.
- **A commit's outcome rides with the shard's next entry,** or goes after 20 ms. Readers do without it meanwhile.

| trap | what prevents it | shown by |
| --- | --- | --- |
| The follower commits, and what it followed does not. | The vote's list. | `follower-commits-alone` |
| The leader goes on handing out an aborted row. | It forgets the rows of each prepare that is aborted or turned down. | `aborted-row-handed-on` |
| The earlier commit is tried again, behind its heir. | An heir that does not commit at once waits until the earlier holders have gone. | `follower-overtakes` |
| A refusal tells of rows that were only prepared. | A follower that fails is told to wait, and logs no vote. | the machine's model |
| The entry with the earlier outcome goes astray. | Storing a follower first stores all that it follows. | the model, which shuffles outcomes |
| Two write other rows of the same keys, and each is first on one shard. | They commit together. | `two_that_follow_each_other_commit_together` |
| An older one waits for a younger that follows it elsewhere. | One that may be followed waits for nobody. It gives up, and tries again out of line. | reasoned |
| A line never ends for a plain write that waits for it. | Nobody follows a prepare that somebody waits for. | reasoned |
| A source is built between the two. | No lines form while a source is not ready, or a split is under way. | the model |
| The sequencer loses its disks. | A follower is held for as long as what it follows. A shard notes an abort with its followers, and tells a rebuild of both. | `lines_stay_whole_whenever_the_disks_go`, and unit tests |

Nothing stored needs converting. `Vote` had an `Option`, and now has an enum whose first two variants are the same bytes.

## What went wrong

The first story made 92 commits where over 300 were due. Its transaction inserted a receipt under the hot row's key after it had the row. A grant waited for the last write *with that shard hash*, in any
table, and so for the predecessor's epoch. The leader now notes writes by whole row names, and by their prefixes.

Letting every outcome ride made the watchers of a large write look again 187 times. Only commits of at most 64 keys ride now.

The new timing broke two stories of failovers, which stalled for 1.03 s. The cause was older: the holder of a sequence was asked with full patience just after a shard had deposed it. It now gets 30 ms.

## Measured

Transactions a second at 64 clients, with the ratio to PostgreSQL in the same run. Three nodes of one core, their clients on a fourth, and builds without a profile. The machine's load was 60 to 135 on 32 cores, and PostgreSQL's own rate
varied by half. Before and after were run in turn.

| | four shards, before | after | one shard, before | after |
| --- | --- | --- | --- | --- |
| TPC-B | 422 (0.21), 580 (0.22) | 866 (0.40), 1,012 (0.34) | 1,593 (0.52) | 1,090 (0.51) |
| `pgbench -N` | 1,812 (0.35), 2,644 (0.51) | 1,776 (0.35), 3,697 (0.53) | 2,659 (0.44) | 2,037 (0.42) |
| a hot counter | 218 (0.33), 184 (0.22) | 403 (0.52), 720 (0.65) | 585 (0.46) | 590 (0.79) |
| syncs for each of TPC-B | 5.5, 3.2 | 1.4, 2.0 | 1.0 | 1.8 |

One shard forms no lines, and was not expected to change. Other runs of the old build there gave 0.38 and 0.42 for `-N`, 0.63 and 0.51 for TPC-B, and 0.70 and 1.06 for the counter.

A lone TPC-B across shards took 19.9 syncs and 3.7 epochs. With riding outcomes it took 10.7 and 1.8. The sequencer has since held a lone commit's first votes for up to 3 ms, for the others to join them. In the simulator that makes 1.26 epochs.

**An earlier build did better at TPC-B on four shards:** 2,249 alone, then 1,572 (0.43) and 1,479 (0.45), at 0.7 syncs each. It lacked the held votes, the notes by row name, and skipping the search for deadlocks while a queue moves.
It also lacked other people's changes of the same hour. The two were not run in turn, so it may be the machine, or a loss.

The aims were half of PostgreSQL's rate for TPC-B and `-N`, its whole rate for the counter, and about 2,000 for TPC-B on four shards. Only TPC-B on one shard holds, as it did before.

## Next

The first and the last were [measured later](transactions-measured.md).

1. On a quiet machine, run TPC-B on four shards with and without each of those three changes.
2. The profile of `-N` is flat. The leader's core is full, 45% of it in the kernel and 23% in `sendto`. So send fewer messages: let a release ride with the commit, and take the weak table lock with the first row's.
3. Give each granted row an epoch of its own, so that a grant need not wait for the newest of them.
4. Measure `huddle` again. It made 1.24 times PostgreSQL's pages before this, and the aim is twice.
