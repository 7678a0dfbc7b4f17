# ot10: PostgreSQL rejects a dump's long indexed values (open)

**Found by** an outside test of the operator's tools.

**How it shows.** One URL of 3,000 bytes in a `UNIQUE` column ends the load at that index.

**Cause.** Keys may have 256 KiB here, and about 2,700 bytes, once compressed, in PostgreSQL's B-trees.

**Why it is open.** Three ways were weighed, and none built. Refusing such values would break programs that store them. Describing the index as a hash or an exclusion constraint cannot serve a primary key, a foreign key's
parent or `ON CONFLICT DO UPDATE`. Failing the dump would deny users rows that load. The manual now says how to find such values, and what to do.
