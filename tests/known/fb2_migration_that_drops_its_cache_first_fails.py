"""A migration that drops a table's cache, and then changes the table, fails if it is sent as one text.

What happens: `DROP CACHE c; ALTER TABLE t SET UNLOGGED` gets 55000, and so does `DROP CACHE c; ALTER TABLE t DROP CONSTRAINT t_pkey; UPDATE t …`. Both worked before a simple query became one transaction.
What should: migrations through a node succeed (F14, F8).
Cause: gateway/src/relay/script.rs puts a BEGIN before the DROP CACHE, so caches.rs `edit_caches` puts it off until the commit. `give_way` does not count a cache that is about to be dropped as gone,
and the table stays published.
CONTROL=1 sends the DROP CACHE by itself.
"""
from po_support import *

rig = Rig(None, setup=[f"CREATE TABLE {t} (id int PRIMARY KEY, n int); INSERT INTO {t} VALUES (1, 5)" for t in "ab"])
c, bad = rig.node.connect(), []
for t, change in [("a", "ALTER TABLE a SET UNLOGGED"), ("b", "ALTER TABLE b DROP CONSTRAINT b_pkey; UPDATE b SET n = id; ALTER TABLE b ADD PRIMARY KEY (n)")]:
    c.must(f"CREATE CACHE of_{t} AS SELECT n FROM {t} WHERE id = $1")
    got = c.do(f"DROP CACHE of_{t}") + c.do(change) if CONTROL else c.do(f"DROP CACHE of_{t}; {change}")
    if got: bad.append(str(c.error))
verdict(bad, f"migrations that begin with DROP CACHE failed: {bad}")
