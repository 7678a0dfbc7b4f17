# No anomaly that PostgreSQL forbids

*Since `bbb366f`, [locks](locking-statements.md) have replaced running statements again at the commit. The check, and the guards of the higher levels, remain.*

**Problem.** An independent review lost acknowledged updates at every level. `FOR UPDATE` inside a
write was dropped. `REPEATABLE READ` could delete a row that had changed since its snapshot. A
pipeline's first reads, and a cached read before `SET TRANSACTION`, belonged to no transaction. And
the documented "differences" hid a larger one: a locked row was no mutex, so "lock the event, count
its seats, add one" oversold. [Transactions take no locks](transactions.md), and that was to stay.

## A mutex without waiting

What a lock gives a program is that its later reads see everything that earlier holders wrote.

**Options** (reasoned).

- *Check every read made after a lock,* as `SERIALIZABLE` does. It needs no new state, and is the
  easiest to prove. But every `UPDATE` is a lock. So any web request that updates a row and then lists
  something by an index would scan that table at commit, with every shard locked.
- *A version on every row.* It is exact, and would also catch a row that is changed and changed back.
  Every write would pay for it, in bytes, for the few that use a mutex.
- *Stamps.* Chosen (`query/src/locks.rs`). A holder that changes the row shows in the row's value. One that
  may not writes a random number into one of 16,384 slots of a hidden table, through the ordinary
  commit. A transaction that reads other rows after taking a lock guards the row and its slot. Nothing
  changes in the shards, and a transaction that only writes by key pays nothing.

A failed guard is not yet an error. `READ COMMITTED` already ran its writes again after a conflict. It
now runs its `SELECT`s again too, and compares digests of their rows. That is what allows a small table
of slots, and no difference between shared and exclusive locks: a false conflict costs a second
evaluation. The price is that "update a hot row, then read something else" now takes turns on that
row, where it used to commute.

**What was left.** Under `READ COMMITTED`, a row that plain writes change and change back looked untouched. So the stamps have
[since given way](bugs/t6-row-locks-miss-their-holders.md) to the leader's memory, which is described below.

## `REPEATABLE READ`

It used to check the rows that it read, and let `n = n + 1` apply to the newest `n`. That is attractive,
and loses the update in "copy the row to an archive, delete it". Every write at this level is now a
compare-and-swap of the whole row, which the draft has in hand, so it costs no extra op.

## A row that is changed and changed back

Guards compare values, so they miss this. We had listed it as a harmless difference. It is harmless only
where *all* reads are checked: a `SERIALIZABLE` transaction whose reads and searches all hold at its commit
could have run alone at that moment, whatever happened in between.

`REPEATABLE READ` does not check its searches, and there it was a real anomaly. PostgreSQL's manual advises
a dummy `UPDATE` of a parent row to make two such transactions conflict. Here both counted the seats, both
"updated" the event, and both committed. Snapshot isolation forbids two overlapping writers of one row.

**Options** (reasoned).

- *Check the searches too.* That is `SERIALIZABLE`, with its scans of whole tables.
- *Stamps,* as above. Lone statements write none, and "set the flag that is already set, and add a row" is one.
- *A version in each row, or the rows' hashes in the change log.* Exact, but a new format on disk, and bytes
  for every update.
- *The leader remembers.* Chosen (`shard/src/service/rewrites.rs`). All of a shard's writes pass its leader, which
  keeps the hashes of the last 28,000 to 56,000 rows that were updated or deleted. It judges an op as it proposes it,
  and the verdict goes into the log, so the replicas agree without that memory. An insert pays nothing, and an update
  a hash and three map operations. A new leader knows nothing, so transactions that were open then get `40001`.

**The first version was still wrong under load.** On three real processes, one killed and one paused, 12 clients raced in
this way for five seats at each of about 150 events. Before the fix 146 were oversold, and with it still 19. Commits that queue for
a hot row go to the shards as one write (`query/src/convoy.rs`), whose parts the leader did not hold against each other.
Such commits now go alone. Then none was oversold, and two clients that each updated a row of their own never got `40001`
(one run of 30 s each, on a busy machine).

## The check

`node/tests/isolation` follows Elle (Kingsbury and Alvaro, 2020). Every write adds a number that no
other uses, so reads reveal the order of versions, and the search is for cycles of dependencies. Six
clients run 40 transactions each on lists, registers, and sets of rows, which make phantoms. They go
through the real protocol, with pipelines, caches, savepoints, locks, DDL, and in one run of four a
node cut off. Elle itself is a Clojure library, and would have put a JVM into the test suite.

**It finds the old bugs.** On `93c4bed` it fails at once on its migrations, which were not atomic. With
those two left out, this many of 40 histories had a forbidden anomaly:

| level | lost update | broken mutex | read of what nobody wrote | reads in no one order | G-single | G2 |
| --- | --- | --- | --- | --- | --- | --- |
| `READ COMMITTED` | 38 | 40 | 0 | 4 | allowed | allowed |
| `REPEATABLE READ` | 40 | allowed | 11 | 0 | 34 | allowed |
| `SERIALIZABLE` | 24 | 0 | 2 | 1 | 26 | 7 |

**It found one more**, in about one history in a hundred, after the fixes above. Update a row, read it
back inside a savepoint, and roll that back: the read's guard went with the savepoint, although the
client still knew the value. `ROLLBACK TO` now pins such a row. The test also requires the anomalies
that a level allows to occur, and a quarter of the transactions to commit, so that it cannot pass idly.

After that, 400 more histories at each level (288,000 transactions, of which 68% committed) had no forbidden
anomaly. On three real processes, one of which was killed, 16 clients raced for five seats at each of 81
events for 20 s and oversold none. But 62% of those transactions got `40001`, where PostgreSQL would have
made them wait: a contended mutex is safe here, and not cheap.
