"""A node that is drained while it is cut off acknowledges commits that the other nodes' caches may lack. Needs PostgreSQL 15.

What happens: the rest retire it, and it never hears. If they then lose PostgreSQL, they serve the outage without asking it.
What should: every read shows every commit that a node has acknowledged.
Cause: to the rest it looks like a dead machine, and to itself like the last node that is running. See follow/src/freshness/outage.rs.
"""
from f_support import *

READ = "SELECT n FROM t WHERE id = 1"
pg = Postgres(); admin = pg.conn("postgres")
pg.conn().q("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)")
c = Front(pg, nodes=4)
def tell(nodes, sig):
    for i in nodes: c.p[i].send_signal(sig)
writer = c.session(3); writer.q("CREATE CACHE c AS SELECT n FROM t WHERE id = $1")
number = re.search(r"^(\d+)\s+%s\s" % c.peer(3), c.cli("status").stdout, re.M)[1]
# It is cut off by never running while the others do.
tell([3], signal.SIGSTOP); time.sleep(4)
r = c.cli("drain", "--node", number); assert r.returncode == 0, r.stderr
assert until(lambda: c.peer(3) not in c.cli("status").stdout, 60); time.sleep(1)
reader = c.session(); assert c.warm(reader, READ)
admin.q("BEGIN; LOCK pg_enum")   # No barrier passes now.
tell(range(3), signal.SIGSTOP); tell([3], signal.SIGCONT)
wrote = writer.t("UPDATE t SET n = 1")
pg.stop(); tell(range(3), signal.SIGCONT); time.sleep(5)
said = reader.t(READ)
verdict(isinstance(wrote, list) and said == [("0",)], f"setting n to 1 gave {wrote}, and then a read gave {said}")
