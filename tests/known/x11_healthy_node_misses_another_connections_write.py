"""On ten healthy nodes, an uncached read can miss a write that was acknowledged to another connection before the read was sent.

Seen once, in 8 of 1,218 reads. The cause may be `read_epoch` in gateway/src/session/caller.rs. A busy machine's own stalls have the same effect, so this needs quiet cores.
Breaks: docs/connections.md, that a pool misses a write only on a node that stalls or is cut off.
"""
from lib import *

NODES = 10
c = Cluster(NODES, threads=1); conns = [c.conn(i) for i in range(NODES)]
conns[0].q("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)")
reads, missed, end = 0, 0, time.time() + 30
while time.time() < end:
    wrote = conns[reads // NODES % NODES].one("UPDATE t SET n = n + 1 WHERE id = 1 RETURNING n")
    for conn in conns: conn.start("SELECT n FROM t WHERE id = 1")
    reads += NODES; missed += sum(int(conn.results()[0][0]) < int(wrote) for conn in conns)
verdict(missed, f"{missed} of {reads} reads lacked an acknowledged write")
