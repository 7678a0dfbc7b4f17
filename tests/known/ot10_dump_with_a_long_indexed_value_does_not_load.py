"""A dump does not load into PostgreSQL once any user has stored a long value in an indexed column.

What happens: one URL of 3,000 bytes in a `UNIQUE` column ends the load that docs/backup.md gives, before the remaining keys and indexes are made: "index row size … exceeds
btree version 4 maximum 2704". Nothing warns of it. Plain use.
What should (O10, Q1): a dump loads into PostgreSQL. Long keys are a feature (Q10), so at least "Leaving for PostgreSQL" should say this, and how to find such rows.
Cause: store/src/rocks/long_keys.rs takes keys of any length, and nothing compares them with PostgreSQL's limit.
"""
from op_support import *

pg, cluster = Postgres(), Cluster(1); c = cluster.conn()
c.q("CREATE TABLE links (id int PRIMARY KEY, url text UNIQUE)")
print("the insert:", ask(c, f"INSERT INTO links VALUES (1, 'https://example.com/?s={hashlib.shake_128().hexdigest(100 if CONTROL else 1500)}')"))
errors = load_dump(pg, subprocess.run(dump_command(pg, cluster), capture_output=True, check=True).stdout)
verdict(errors, f"loading the dump: {errors[:100]!r}")
