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
