"""Where two services own their own tables, one's ordinary change of a key fails through a node with 55000.

What happens: the migration builds the new key's index, drops the old key, updates, and adds the new key. CREATE INDEX has locked the table,
    and is not taken for a threat. The session may not alter the publication, another cannot get the lock, and the publication is no longer dropped,
    since it has another owner's table too.
What should: F8, F14. Migrations through a node succeed.
Cause: sql/src/threat.rs gives Peril::Locked only for ALTER TABLE and renamings, and not for CREATE INDEX, LOCK, TRUNCATE, CREATE TRIGGER or COMMENT.
"""
from ke_support import *

pg = Postgres(); pg.conn("postgres").q("CREATE ROLE billing LOGIN; GRANT billing TO tributary; GRANT CREATE ON SCHEMA public TO billing")
owners = {"app": "posts", "billing": "bills"}
for role, t in owners.items(): pg.conn(role).q(f"CREATE TABLE {t} (id int PRIMARY KEY, region int); INSERT INTO {t} VALUES (1, NULL)")
front = Front(pg)
for role, t in owners.items(): assert repeat(front, front.session(user=role), f"SELECT region FROM {t} WHERE id = 1", 30)
c = front.session(user="billing")
steps = ["BEGIN", "CREATE UNIQUE INDEX new_key ON bills (id, region)", "ALTER TABLE bills DROP CONSTRAINT bills_pkey", "UPDATE bills SET region = 1",
         "ALTER TABLE bills ADD PRIMARY KEY USING INDEX new_key", "COMMIT"]
if CONTROL: steps[1], steps[2] = steps[2], steps[1]
errors = [r for r in map(c.t, steps) if failed(r)]
verdict(errors, f"the migration's errors: {errors[:1]}")
