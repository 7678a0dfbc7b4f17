"""The row of an INSERT ... RETURNING is shown before its commit, where PostgreSQL shows nothing. A driver that returns at the first row takes it for success.

What happens: (a) a statement of over 256 KiB, sent whole with its Sync, or (b) a small one whose Sync is late. The row arrives while the commit waits.
    In (b) the node is then killed before the Sync, so the client has a row that never existed, and only a lost connection after it.
What should: as PostgreSQL (F8). The control sends a small statement with its Sync.
Cause: completion.rs keeps back only the CommandComplete that our Flush has brought, not DataRow or PortalSuspended.
"""
from rd_support import *

pg, front, admin = setup(); heard = []
sql = "INSERT INTO load VALUES " + ",".join(["(13)"] * (1 if CONTROL else 60000))
sql = f"WITH w AS ({sql} RETURNING n) SELECT count(*) FROM w"
for c in pg.conn(), front.session(): heard.append(held(admin, c, [run(sql) + S]))
print("a PostgreSQL:", heard[0], "node:", heard[1]); assert heard[0][0] == ""
late = []
for c in pg.conn(), front.session():
    if not CONTROL: c.s.sendall(P("INSERT INTO load VALUES (1) RETURNING n") + B() + E(limit=1))
    late.append(hear(c, .5))
front.stop(0); time.sleep(.3)
print("b PostgreSQL:", late[0], "node:", late[1], "rows:", pg.conn().one("SELECT count(*) FROM load"))
verdict("D" in heard[1][0].split() or "D" in late[1], "whether a row was shown before its commit")
