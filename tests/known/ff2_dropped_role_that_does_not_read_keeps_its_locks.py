"""Promise S3: "A role that is dropped or lowered loses its connections" (docs/security.md).

What happens: a program locks a row, asks for a large result, and hangs before it has read it. An administrator drops its role. The session and its
lock stay, and others' writes go on waiting. With a small result, which is the control, the lock goes.
What should: the lock goes with the role, as it does for an idle session since cr7.
Cause: gateway/src/wire/mod.rs heeds `Session::revoked` only while it waits to receive, and not in `send` or `copy_out`.
"""
from hi_support import *

c = Cluster(1, secure=True); admin = c.conn(0)
admin.q("CREATE TABLE a (id int PRIMARY KEY, n int); INSERT INTO a VALUES (1, 0)")
admin.q("CREATE ROLE app PASSWORD 'secret' IN ROLE read_write")
app = c.conn(0, user="app", password="secret"); app.q("BEGIN; UPDATE a SET n = 1 WHERE id = 1")
app.start(f"SELECT repeat('x', 1000) FROM generate_series(1, {10 if CONTROL else 20000})"); time.sleep(2)
admin.q("DROP ROLE app"); time.sleep(12); admin.q("SET lock_timeout = '3s'")
answer = admin.t("UPDATE a SET n = 2 WHERE id = 1")
verdict("55P03" in str(answer), f"15 s after DROP ROLE, a write of the row gets {answer}")
