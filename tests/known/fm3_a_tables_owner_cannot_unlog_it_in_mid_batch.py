"""A migration through a node fails with 55000 in mid-batch, for a role that owns its table but not the database.

What happens: one batch locks the table. A later one makes it unlogged, after a Flush. The control has no Flush.
What should: F14, F8. Migrations through a node succeed.
Cause: only the session can unpublish a table that it has locked, and gateway/src/relay/local/sparing.rs runs nothing in it in mid-batch.
"""
from ke_support import *

pg = Postgres(); admin = pg.conn("postgres")
admin.q("CREATE ROLE guest LOGIN ROLE tributary; GRANT CREATE ON SCHEMA public TO guest")
table = lambda name: f"CREATE TABLE {name} (id int PRIMARY KEY, n int); INSERT INTO {name} VALUES (1, 1);"
pg.conn().q(table("bystander")); pg.conn("guest").q(table("a") + table("b"))
front = Front(pg); app, guest = front.session(), front.session(user="guest")
for c, name in (app, "bystander"), (guest, "a"), (guest, "b"): assert repeat(front, c, f"SELECT n FROM {name} WHERE id = 1", 30)
run = lambda sql: P(sql) + B() + E()
guest.q("BEGIN"); guest.q("ALTER TABLE a ADD note text")
replies = guest.talk(run("UPDATE a SET n = 2") + (b"" if CONTROL else H), run("ALTER TABLE a SET UNLOGGED"), S)
errors = [code for tag, code in replies if tag == "E"]
verdict(errors, f"the batch's errors: {errors}")
