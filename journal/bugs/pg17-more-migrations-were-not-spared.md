# Five more migrations were not spared (pg17)

**Found by** an outside test of clients. Each failed with 55000 through a node.

| the migration | cause | fix |
| --- | --- | --- |
| above `READ COMMITTED`, beside a vacuum | A bare name was uncertain, and so not waited for. | It is certain if no other relation has it. |
| a script that first read for 8 s | The table was published again once the writers had ended. | Clients' readers are outlasted too. |
| a batch that began with `ROLLBACK TO` | That undid the session's own removal. | Such a batch's session runs nothing of ours. |
| a name put together by `concat` | Only `\|\|` made a string a fragment. | A comma does too. |
| a body in `E'…'` | Its escapes were not undone. | They are. |

**Test.** `a_migration_is_spared_in_more_unusual_forms`, and `…_however_long_it_reads_first`.

**Cost.** A long reader delays a spared table's return. The first and third can drop the publication, so that every table is copied again.

**What is left.** Code is still read by its strings, so a name that is joined in a later statement is missed.
