"""A node acknowledges the COMMIT of a transaction that died with PostgreSQL.

What happens: two sessions allow old answers. One has sent BEGIN, NOTIFY and a cached read; the other BEGIN, DROP CACHE and a cached read. PostgreSQL crashes. Each then sends COMMIT, and is told COMMIT.
Nobody was notified, and the cache is still there.
What should: the session ends, as it does after an INSERT (T1, F8).
Cause: gateway/src/relay/local/mod.rs `draft` takes any open transaction of a session that has lost PostgreSQL for one of its own. The guard is `is_block_blank` in `lose_upstream`, but scan.rs gives
NOTIFY and LISTEN no effects, and edits that were put off are not looked at.
CONTROL=1 has both send an INSERT too.
"""
from po_support import *

os.environ["TRIBUTARY_MAX_STALENESS"] = "60s"
rig = Rig(None, setup=["CREATE TABLE items (id int PRIMARY KEY, n int)", "INSERT INTO items VALUES (1, 5)", "CREATE TABLE log (n int)"])
READ = "SELECT n FROM items WHERE id = 1"
rig.node.connect().must("CREATE CACHE c AS SELECT n FROM items WHERE id = $1", "CREATE CACHE other AS SELECT id FROM items WHERE n = $1")
sessions = {sql: rig.node.connect() for sql in ["NOTIFY jobs", "DROP CACHE other"]}
for sql, c in sessions.items():
    c.must("SET tributary.max_staleness = '60s'"); assert rig.keep(c, Q(READ))
    c.must("BEGIN", sql, *["INSERT INTO log VALUES (1)"] * CONTROL, READ, READ)
rig.pg.stop(signal.SIGQUIT); time.sleep(2)
bad = [sql for sql, c in sessions.items() if c.do("COMMIT") == [] and c.tags == ["COMMIT"]]
verdict(bad, f"with PostgreSQL dead, COMMIT was acknowledged for: {bad}")
