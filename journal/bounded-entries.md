# No entry may stop a log

Every replica applies every entry, one at a time, and again after a restart. So one statement that costs too much does
not hurt one node once: it hurts all of them, for good. An independent review found three.

| statement | what happened |
| --- | --- |
| `UPDATE ... WHERE id = 1 AND body ~ $1`, with a pattern of 90 KB | all three replicas ran out of memory, and again at every start |
| `TRUNCATE` of 3M rows | every row was read, held and deleted in one entry, and writes to other tables waited |
| `UPDATE boards SET boost = 2 WHERE id = 1`, under a cache of its 3M items ordered by `boost` | the same, to move each item in that order |

## The cost of a write's own work

The options:

- *Evaluate at the gateway, and log only rows.* An `UPDATE` by key would need a read first, and a hot row's updates
  would conflict. Checks would still be evaluated somewhere.
- *Evaluate at the leader before logging.* The leader would need the state as of its unapplied entries. And it would
  still need a limit, or the statement would kill one leader after another as the gateway retried.
- *A timeout.* Replicas would disagree about whether the write happened.
- **Chosen: count the work** (`shard/src/machine/allowance.rs`), with the meter that every evaluation uses.

A limit for each write was the first idea, and is not enough: an entry holds thousands of writes. A limit for each entry
lets one costly write fail its innocent neighbours. So each write has a small share of its own, and the entry has one
reserve. A write that finds the reserve already drawn on gets `40001`, since it might succeed alone.

The reserve is about a second of work, because a row may be 64 MiB and a serializable commit may scan a million rows. That
is the price: a client that keeps sending such writes slows that shard's other writers by up to that much for each entry.

## The cost of what is derived from it

Here failing is no option. A cache must not make a write fail, and `TRUNCATE` should work at any size.

- *Spread the work over later entries.* Every reader would have to know which entries of a source are still stale, at
  each epoch, and indexes would need the changes in order.
- *Never plan an order by a row that many others are attached to.* No write would fan out. But that cache would read all
  rows of its key for each miss, also where parents have ten children and never change. It does nothing for `TRUNCATE`.
- *`TRUNCATE` as DDL that gives the table a new id.* Ids are in plans, views and constraints, and rows inserted in the same
  transaction would have to commit with a catalog.
- **Chosen: the source lapses** (`lapse.rs`). The write goes ahead without it, and the leader replaces it in the catalog, so
  it is filled in the small, paced steps of any new source. An index that lags too far was already renewed like that.
  `TRUNCATE` stays an ordinary op: past 512 KiB on a shard it deletes a key range, and the table's sources lapse.

A lookup of a source that has lapsed says "behind", not "gone". So a reader waits the few milliseconds until the new
catalog exists, and the gateway then runs its statement again, uncached. With "gone" the first read after a `TRUNCATE`
would have raced the renewal, and got `40001`.

A prepare only notes what would lapse. Otherwise a `TRUNCATE` that lost a conflict would have cost a rebuild of full tables.

The first version counted a source's cost only after each row, and not at all in a backfill. But one row can be the bomb:
a cache may sort by a thousand expressions over a text of 8 MiB. And a source's filter that ran out of steps counted as false,
so the row was silently missing. Deriving now runs under a meter, any failure makes the source lapse, and a step of a backfill
ends early by cost.

A parent with over 32,000 children made its cache lapse at every change, so the planner [no longer stores such a
join](bugs/k3-one-update-took-a-cache-away.md). A shard still bounds that fan-out, for the sources in older logs.

## If a bug gets past all this

An abort or the kernel's killer leaves no message. Noting each entry on disk before applying it would cost two system calls
for every entry, so only *replayed* entries are noted (`replica/src/apply/replay.rs`). The second crash is thus the first to be
named. The node never skips an entry by itself: it cannot know that the others died too.

## The room of a dropped table

A range deletion reached RocksDB only with the next full write buffer, and then lay in level 0 above the data for as long
as nothing else was written. A thread now compacts each deleted range of over 1 MiB (`store/src/rocks/reclaim.rs`).
Deleting the range's files outright would be quicker for a huge table, but breaks the snapshots that backups hold, and loses
rows written to a truncated table since.
