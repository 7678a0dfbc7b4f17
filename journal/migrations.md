# DDL that commits with its transaction

## The problem

DDL took effect at once, while a transaction's writes waited for `COMMIT`. We had documented that as a
difference from PostgreSQL. An independent review ran two everyday migrations, and both destroyed data. In "add a
column, fill it, drop the old one", the drop happened and the fill did not. In "copy, drop, rename" the commit then
failed with `40001`, which promises that nothing happened. Django, Rails and Alembic all wrap a migration in a transaction.

## The options

Only the last was built. The others were rejected by reasoning.

| option | why not |
| --- | --- |
| Refuse DDL after a write in the same transaction | Safe, but it refuses the migrations that people have, and `ROLLBACK` still undoes nothing. |
| Commit the buffered writes before each DDL statement, as MySQL does | A failure half way leaves half a migration, and a writer can slip a row in between the fill and the drop. |
| A private catalog and no locks, checking at commit that the tables have not changed | No migration of a table that is being written would ever commit. |
| **A private catalog, a lock on each table that it changes, and one frame to commit both** | Writers of those tables wait, as they do in PostgreSQL. |

DDL that is alone keeps the old way, which blocks nobody. It has no transaction to agree with.

## How it works

**The lock is a fact in the catalog**, called a *lease*. So it is replicated, ordered with the writes, and survives
any failover, with no new protocol. Shards already refuse a write that was planned for another revision of a table.
They see a leased table with a revision that only the holder's ops carry. The holder then waits for the *fence* that
new constraints already used, after which the table is still.

**Shards never learn a definition that may be rolled back.** Our first plan was to send them each private version.
That breaks twice. Buffered ops would be judged by the final constraints, so "insert a null, fill it, `SET NOT NULL`"
would fail. And a column that is rolled back and added again with another default has the same position, so a lagging
replica would answer with the wrong one. Instead, since the table is still, the node knows every row exactly: it checks
the statements itself, and sends only the resulting rows (`Verb::Put`). When it reads, a new column is a constant.

**The sequencer commits both.** Before any prepare is sent, the node *stakes* the catalog's change on the
transaction. The frame that commits the transaction carries the change, and the transaction aborts if the catalog has
moved. That also makes ending a lease always safe: it moves the catalog, so a node that was only paused cannot commit.
A rollback is just dropping the transaction; a task on each node ends the leases that nobody holds.

**Migrations do not queue for one global turn.** That would have been simpler, but one idle `BEGIN; CREATE TABLE`
would stop all DDL, including the renewal of indexes. Each statement is kept as a function of the catalog, and is applied
again when someone else's DDL lands. The ids of new tables are reserved, so that it gives the same tables.

**A new unique index is written at once**, to a table that only the lease knows. So it may be larger than one write.

## Which catalog goes with which epoch

A second bug had the same root: the catalog was "now", and the rows were "then". A snapshot used a unique index that
was built after it, and lost rows. We could have given each object a first epoch, as sources have. But renames, dropped
columns and re-created tables all go wrong in the same way, and each would need its own rule. So a snapshot keeps its whole
catalog, and a catalog names the first epoch that it describes (`Catalog::since`).

## Where we go beyond PostgreSQL, and where we fall short

- `INSERT INTO new SELECT FROM old` in a migration locks `old`. PostgreSQL does not, and loses rows that arrive before the
  `DROP`. Our test with four concurrent writers counts every acknowledged row afterwards.
- Readers never wait.
- DDL cannot wait for open transactions, since no node knows of another's. They fail at commit instead, if their rows may have been left behind.
- A migration can write only 250,000 rows, like any transaction. Rows of a new table could go to the shards at once, as claims do. That is not built.
- Each statement that locks or creates a table costs one round through the sequencer, and each new lock a fence.

The tests are in `node/tests/migrations.rs`. One kills a node at 24 moments of a commit.
In one run on three real nodes, both migrations took turns on a table of 3,000 to 13,000 rows for about a minute, beside six writers and
two readers, while a node was killed four times. 57 committed and one lost its connection. No acknowledged row was missing, and no read was wrong.
