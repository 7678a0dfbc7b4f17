"""A cached read of a partitioned table locks only the parent, so a partition is emptied between two reads of a transaction.

What happens: BEGIN; a read of `events`. Another session's TRUNCATE of the partition, which PostgreSQL holds until that transaction ends, goes ahead. The second read finds nothing, as in ad10.
What should: only the connection string changes (F8).
Cause: gateway/src/relay/local/block.rs `lock` only has the query parsed. Partitions are locked by the planner.
CONTROL=1 truncates the parent.
"""
from po_support import *

rig = Rig(None, setup=["CREATE TABLE events (id int PRIMARY KEY, n int) PARTITION BY RANGE (id)",
                       "CREATE TABLE early PARTITION OF events FOR VALUES FROM (0) TO (10)", "INSERT INTO events VALUES (1, 7)"])
READ = "SELECT n FROM events WHERE id = 1"
def scenario(side):
    c, other = side.connect(), side.connect(); other.must("SET lock_timeout = 300")
    if side.is_node: c.must("CREATE CACHE c AS SELECT n FROM events WHERE id = $1"); assert rig.keep(c, Q(READ))
    c.must("BEGIN")
    return c.do(READ), other.do("TRUNCATE events" if CONTROL else "TRUNCATE early"), c.do(READ)
rig.compare(scenario, "a read, another's TRUNCATE, and the read again")
