"""Where two services own their own tables, adding a column in a transaction through a node has the table unpublished and copied again.

What happens: any ALTER TABLE in a transaction spares the table, if its sender owns neither the publication nor all that is in it.
What should: F20, column changes need no new copy.
Cause: follow/src/sql/threatened.sql, WHEN 'Locked'.
"""
from ke_support import *

pg = Postgres(); pg.conn("postgres").q("CREATE ROLE billing LOGIN; GRANT billing TO tributary; GRANT CREATE ON SCHEMA public TO billing")
owners = {"app": "posts", "billing": "bills"}
for role, t in owners.items(): pg.conn(role).q(f"CREATE TABLE {t} (id int PRIMARY KEY, region int); INSERT INTO {t} VALUES (1, NULL)")
front = Front(pg); direct = pg.conn("billing")
for role, t in owners.items(): assert repeat_until_cached(front, front.session(user=role), f"SELECT region FROM {t} WHERE id = 1", 30)
membership = lambda: direct.q("SELECT oid FROM pg_publication_rel WHERE prrelid = 'bills'::regclass")
before, c = membership(), direct if CONTROL else front.session(user="billing")
for sql in ["BEGIN", "ALTER TABLE bills ADD note text", "COMMIT"]: c.q(sql)
time.sleep(1); print(front.cli("status").stdout.partition("\ntable")[2])
verdict(membership() != before, f"the table's place in the publication was {before}, and is {membership()}")
