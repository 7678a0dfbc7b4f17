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
- **An id tells its round and how many there are.** One bit, above every node's id, says that it has rounds. No stored type has changed.
- **The sequencer commits a write's rounds in one epoch, or none** (`epoch/src/sequencer/transactions.rs`), and joins their rosters, so that a key is looked for once. A rebuild gives them one fate.
- **A round locks only its own tables,** and those that some source reads together with one. Which they are is a small key beside the pending prepare.
- **Outcomes are stored one at a time,** first those that somebody waits for. Readers add the others as they add any committed prepare.
- **An index ingests about a mebibyte at a time.** What it has yet to take is a debt, as after an outage. Debts used to refuse their keys. Now a lookup pulls them for itself, which is cheap since the log is indexed.
- **A mirror takes a roster in slices of hashes.** It used to pull it whole, give up after 200 ms, and drop all that it had.
- **Beside other clients, each of these steps is followed by a rest as long as itself.** The write holds locks, so it does not go by a budget that could stretch it further.

It costs something. Sources are derived twice, since other writes come between a round and its outcome. Writes that do meet its locks wait longer than they did.

## Measured

As [before](change-log.md#measured), with one shard. Single runs.

| 50,000 rows | bad seconds | fewest reads in a second | the statement |
| --- | --- | --- | --- |
| rounds, narrow locks and debts that can be read | 6 | 1,912 | 3.9 s |
| and rests, one roster, and mirrors in slices | 2 | 18,025 | 3.6 s |

## What went wrong

- **Rounds alone made it worse:** six bad seconds. The applying thread never rested, so the followers fell behind, and all their fills and pulls went to the leader.
- **A round was forgotten with its locks held.** The test of faults found it at once. A transaction that was held across a restart may commit after its deadline, so it was neither late nor, lacking its other rounds, ready.
- The first time limit allowed for the rows, and not for a tick and a sync in each round.
- A second large write was refused by each round of the first that was committed and not yet stored, and began again every time. Anyone may wait for a transaction that is decided.

## What is left

- **Rows of one shard hash are still one entry.** Their sources depend on each other, so a later round would have to see the earlier ones.
- **The limit of 96 MiB is the gateway's memory now, and no longer a log entry's.** It has not been raised, so 250,000 of Quillhouse's threads are still refused. Writes of millions of rows need the gateway to make its rounds as it reads, and more than 256 of them.
- Ordinary transactions could lock only their own tables too. That changes what old entries do, so it needs new rules.
