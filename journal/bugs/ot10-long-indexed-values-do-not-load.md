# ot10: PostgreSQL rejects a dump's long indexed values (open)

**Found by** an outside test of the operator's tools.

**How it shows.** One URL of 3,000 bytes in a `UNIQUE` column ends the load at that index.

**Cause.** Keys may have 256 KiB here, and about 2,700 bytes, once compressed, in PostgreSQL's B-trees.

**Why it is open.** Three ways were weighed, and none built. Refusing such values would break programs that store them. Describing the index as a hash or an exclusion constraint cannot serve a primary key, a foreign key's
parent or `ON CONFLICT DO UPDATE`. Failing the dump would deny users rows that load.

We then tried each way of describing such a key on PostgreSQL 15, with that URL in the table:

| in the dump | what PostgreSQL says |
| --- | --- |
| `PRIMARY KEY` | `54000`, as for any B-tree |
| a unique hash index | `0A000` |
| `EXCLUDE USING hash`, or a unique index on `md5(url)` | It loads. A foreign key to it then gets `42830`, and `ON CONFLICT (url)` gets `42P10` |

So no dump can have both the row and a key that works as it did here. The manual says how to find such values, and what to do.
