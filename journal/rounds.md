# A large write goes in rounds

## The problem

With [the change log indexed](change-log.md), an `UPDATE` of 50,000 threads still cost five bad seconds. A profile showed why: applying it takes each node 35 µs a row, a fifth of that for fresh pages.
It was one entry of each shard's log, a node's shards share an applying thread, and every other write waited behind it. The same happened again for its outcome, and again for each index.
With one shard, which is what three nodes now start with, nothing else is written for all that time.

A prepare also locks its shard hashes in every table. So a comment on a thread waited for the thread's title, which has nothing to do with it.

## Options

All but the last were only reasoned.

| | why, or why not |
| --- | --- |
| Apply faster | 250,000 rows in a quarter of a second is 1 µs a row. |
| Apply a large entry on another thread | The entries behind it cannot be reported before it is. |
| Derive it beforehand, off the log | Storing it is still one batch of a million keys. |
| New commands that stage a prepare in pieces | A new stored format, and pieces that the sequencer knows nothing of have to be found and aborted. |
| **Several ordinary transactions that commit together** | Chosen. Shards, locks, votes and readers treat each as any other. |

## The design

- **The gateway divides a write by shard hash** (`shard/src/client/rounds.rs`). Ops of different hashes never see each other, which is what lets a write span shards at all. Each round gives a node about 2,048 rows.
  A write of up to 4,096 rows stays whole, and so does one of up to 32,768 where no node has other clients.
- **An id tells its round and how many there are.** One bit, above every node's id, says that it has rounds. No stored type has changed. The directory's format is still raised to 10, since an earlier release would decide pending rounds one by one.
- **The sequencer commits a write's rounds in one epoch, or none** (`epoch/src/sequencer/transactions.rs`), and joins their rosters, so that a key is looked for once. A rebuild gives them one fate.
- **A round locks only its own tables,** and those that some source reads together with one. Which they are is a small key beside the pending prepare.
- **Outcomes are stored one at a time,** first those that somebody waits for. Readers add the others as they add any committed prepare.
- **An index ingests about a mebibyte at a time.** What it has yet to take is a debt, as after an outage. Debts used to refuse their keys. Now a lookup pulls them for itself, which is cheap since the log is indexed.
- **A mirror takes a roster in slices of hashes.** It used to pull it whole, give up after 200 ms, and drop all that it had.
- **Beside other clients, each of these steps is followed by a rest at least as long as itself.** The write holds locks, so it does not go by a budget that could stretch it further.

It costs something. Sources are derived twice, since other writes come between a round and its outcome. Writes that do meet its locks wait longer than they did.

## Measured

As [before](change-log.md#measured), with one shard. Single runs.

| 50,000 rows | bad seconds | fewest reads in a second | the statement |
| --- | --- | --- | --- |
| rounds, narrow locks and debts that can be read | 6 | 1,912 | 3.9 s |
| and rests, one roster, and mirrors in slices | 2 | 18,025 | 3.6 s |
| and rests for ingestion, two runs | 6, 3 | 17,366, 15,050 | 7.8 s, 4.4 s |

Other programs took 20 to 40% of the nodes' cores, so the last two rows cannot be told apart.
The bad seconds of reads all came when the write showed. In the two seconds after that, applying took 21% of the cores (outcomes, then ingestion), maintenance's pulls 10%, and mirrors 5%, beside a load that wants 45%.

On a quiet machine, `98d535a8` against `8c35c5ac` had no bad second against 17 on three nodes, and 2 against 11 on five. The aim was at most one.

On an idle cluster, against `8c35c5ac`, with rounds for every write of over 4,096 rows:

| | seconds | CPU seconds |
| --- | --- | --- |
| insert 10,000 rows | 0.11 against 0.09 | 0.4 against 0.3 |
| insert 100,000 | 0.78 against 0.76 | 2.6 against 2.1 |
| update 110,000 | 1.26 against 1.34 | 3.8 against 3.2 |
| `COPY` 200,000 in batches, with a `UNIQUE` column | 2.51 against 1.72 | 6.9 against 4.3 |

The last is why smaller writes now stay whole when nobody else is there.

## What went wrong

- **Rounds alone made it worse:** six bad seconds. The applying thread never rested, so the followers fell behind, and all their fills and pulls went to the leader.
- **A round was forgotten with its locks held.** The test of faults found it at once. A transaction that was held across a restart may commit after its deadline, so it was neither late nor, lacking its other rounds, ready.
- The first time limit allowed for the rows, and not for a tick and a sync in each round.
- A row lock was granted only once the outcome of its round was proposed, which could be seconds after the write had shown. The leader now counts a round as decided at once.
- A second large write was refused by each round of the first that was committed and not yet stored, and began again every time. Anyone may wait for a transaction that is decided.

## The moment when it shows

With 250,000 rows, a third of the cores went to pulling the changes of two rankings' keys, for results of a few rows. So a pull of over 32,768 changes now only names the keys that have over 512, and their results are read again. That cost is gone from the profile.

What remained, with 50,000 rows, was applying (22%, half of it outcomes) and compaction (16%), beside workers that read every changed result again (51%). The check still fails: three bad seconds in each of two runs on three nodes, on an overloaded machine.

## Twelve seconds after it showed

A scenario of 44 s hid the worst of it: beside traffic an `UPDATE` of 250,000 rows takes longer than that to show. Drafted inside `BEGIN`, and committed beside 26,000 requests a second on three one-core nodes,
it then had **twelve bad seconds, and was not over when the run ended.** Profiles of that moment found a chain:

1. Ingestion measured its first portion by listing the log back to the first round. The list had been released long before, so that read 375 MB from the store, on the one thread that makes pulls.
2. A slice of the feed's mirror waited behind it for over 200 ms, so the mirror was thrown away. It could not be seeded while the index had debts.
3. Each feed then rolled its 50 authors over 125 rounds, at some 40 times its usual cost. That starved the ingestion which would have ended it.

| change, each on top of those before | the mirror takes it in | bad seconds when it shows |
| --- | --- | --- |
| none | lost | 12 and more |
| a round's size comes from its outline; a slice may take 2 s; **a fill waits for a mirror that is taking a large write,** for a second at most | 2.0 to 4.2 s | 6 |
| a pull that the local replica is making is not hedged; a pull of over 32,768 changes by name only names them; outcomes and ingestion first rest 10 ms for each round | 0.5 to 0.7 s | **1** |

Each is one run, and the last had its data in memory, since the disk was full. In the second, a third of the workers' time went to answering other nodes' hedges of pulls that those were making themselves.
With 50,000 rows the mirror takes 0.1 s.

Two more causes belonged to the rounds themselves:

- **The statement hurried its own outcomes.** `WHERE id <= 50000` has an ordering of the primary key built, and a source that was not ready counted as waiting for every round. So they were stored with no rests.
- **Half of the time is too much for a node that also compacts.** A rest now goes on while the node's requests queue for over a millisecond, up to five times its step.

| tried or reasoned | |
| --- | --- |
| rounds of 1,024 rows | Writes' p50 meanwhile was 30 to 50 ms against 40 to 80, with much the same p99. Every lookup after the commit has twice the rounds to search. Not kept. |
| one index over all of a write's rounds | The search was a quarter of a rolled fill, so the rest would still have saturated the cores. *Reasoned.* The filter got a second bit instead. |
| the mirror takes a key when a fill first wants it | Feeds want 40% of the authors within a second, so little is put off. *Reasoned.* |
| the mirror prepares its blocks before the commit | The only way to no stall at all. It doubles the mirror, and each ordinary change would go to both. *Reasoned.* |

**So the stall is now the mirror's time: about 2 µs for each row, on every node.** At a million rows on one-core nodes, it would outlast the fills' patience.

## Five nodes

The whole check, with those changes, on a machine with a load of 50 to 140. Single runs; the limit is one bad second.

| bad seconds | three nodes | five nodes |
| --- | --- | --- |
| 50,000 rows | 0, and 3 while the disk was saturated | 1 |
| 250,000 rows | 1 | **7**, and 3 when drafted beforehand |

Three nodes have one shard, and each has all of it. Five have five shards and three replicas each, which broke two assumptions:

- **A mirror pulled its slices one after another,** each with a round trip to two busy nodes. That took 2 s, so fills stopped waiting. It now has up to eight under way.
- **Each shard rested for as long as its own step,** so three of them kept a node's applying thread busy all the time. A shard now rests for its neighbours' steps too, and twice as long after the commit.

With the first alone 250,000 rows had 6 bad seconds, and with both 1. **Those two runs prove little:** compilers took half of the cores, so the check chose a fifth of its usual rate.
A third, at the usual 20,700 a second, was overloaded before the write showed.

On a calmer machine (a load of 60 to 70), with both: **3, 2 and 2 bad seconds, so that form still fails.** The check chose 12,400, 18,300 and 9,800 requests a second, and the statement took 25 to 30 s. 50,000 rows had none, at 20,500.
These runs used a program with the two factors set by a switch, to what the code now gives three replicas.

Reads' p99 is still a second when the write shows, which is the fills' patience. So the mirror probably still takes longer than that; it was not timed again.
Next: time it; hold back compaction while a mirror is in slices, since it took up to two of the five cores in those seconds; then have the mirror prepare its blocks before the commit.
The check should also run until the write has shown and its outcomes are stored. Its 44 s can end sooner.

## What the mirror's second was

On cores of its own the form with 250,000 rows on five nodes still had 2 bad seconds, at 20,300 requests a second. A profile with call stacks had 2 s of CPU on each node in the 2.6 s after the commit, beside only 3,000 requests a second.

| share of those samples | why | what was done |
| --- | --- | --- |
| mirrors, with the pulls that they were served: 38% | Each change took several allocations on either side. A block was rewritten for every shard that had changed its key. Each slice searched all 73 rounds of each shard, for some four changes in each. | A pull is one list. A key's changes from all shards make one rewriting. A slice is a turn's work for *each* shard, so there are a fifth as many. |
| results' pulls: 24% | The limit of 32,768 changes was for one shard's answer, so five shards gave a node five times what one did. Both sides of the search for named keys began again at each step. | A write's shards share the limit. The search gallops. |
| compaction: 2% | *Wrong guess:* that it had to be held back. The rest after the commit already does that. | Nothing. |

One more cause was found by reading. Until the write has settled, fills read before it. A mirror keeps only 6 MB of its past, so from a quarter of the way on they undid the write for every key, on the core that the mirror needed.
**A mirror now takes a write that large only once it has settled.** Nothing has to be saved then, and maintenance has the core first. Its gain by itself was not measured.

With 250,000 rows, settling took 0.23 s and the mirrors 0.25 to 0.41 s more, while other programs left the nodes a third of their usual speed. So preparing blocks before the commit was not built.

The whole check, on cores of its own in a busy machine, with no guiding profile. The limit is one bad second.

| bad seconds (requests a second) | three nodes | five nodes |
| --- | --- | --- |
| 250,000 rows, before the mirror waited; data on a shared disk | **4** (25,000) | 1 (39,300), **3** (35,600) |
| 250,000 rows; data in memory | 0 (17,900), 1 (31,100) | 1 (13,200), 1 (36,600) |
| 50,000 rows; data in memory | 0 (32,900) | 0 (47,000); on disk 1 (24,600) |

In the runs with 4, 3 and 0, the write had not shown when the check ended. So **those bad seconds came during the rounds, and nothing here mends them.** In one, all stood still for a second with idle cores, probably for the disk. In the other the cores were full.
A rest heeds only the queue of the writer's own node. [A patch](far-rests.patch) has it heed every node's, and has not been measured.

**The waiting had a bug,** which two tests caught: a fill at the write's own epoch did not wait for a mirror that had yet to begin, and pulled its keys. It now waits, and has the mirror begin. The table is from before that fix.

**The release build still misses the limit with its data on a disk.** `e71f4a25` ran with its profile. Three clusters shared the disk, each on cores of its own, beside a replay of applications.

| bad seconds | three nodes | five nodes |
| --- | --- | --- |
| 250,000 rows | **3**, 1 | **2**, 1, **6** |
| 50,000 rows | 0 | **4** |

Reads never fell under 72% of their rate in a second. The runs with 6 and 4 overlapped, so the shared disk is a likely cause and not a proven one. The checks of `COPY` and of a slow node passed.

## What is left

- Once, an `UPDATE` of 250,000 rows failed with "a node is overloaded" while it was still reading. The nodes had just been restarted in the middle of another's outcomes. One refused read ends a statement, however long it has run.
- After such a restart the rounds are not on the shelf, and the site had eleven bad seconds. That was before the changes above, and was not run again.
- **Not measured:** a large `DELETE` or `INSERT`, and one key's rows. Tests in simulated time show only that those are right.
- The history check makes no write large enough to have rounds. The simulator divides small ones, and must catch `RoundsCommitApart`.
- **Rows of one shard hash are still one entry.** Their sources depend on each other, so a later round would have to see the earlier ones.
- The limit of 96 MiB was the gateway's memory: see [spools](spools.md).
- **Once, writes to one shard resumed 2.09 s after a kill,** in `kill_among_large_writes` on an overloaded machine. No large write ran for the first 1.4 s of that, and the other shards took under 0.7 s. Ten reruns took 0.25 to 0.64 s on four cores, and up to 1.45 s on two. [Two causes have been found and removed since](bugs/a-kill-among-large-writes.md).
