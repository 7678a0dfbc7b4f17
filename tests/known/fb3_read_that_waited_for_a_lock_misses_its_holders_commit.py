"""A cached read that has waited for a table's lock answers with the rows from before the holder's commit.

What happens: both sessions go through the node. One has run TRUNCATE, or LOCK and UPDATE. The other sends BEGIN and a cached read, which waits for the lock. The first commits. The read, which
now holds the lock, gives the old row, and the same read just after gives the new state. So a table is still emptied between two reads of one transaction, as in ad10.
What should: both reads show the commit that was waited for, as in PostgreSQL (F8, F9).
Cause: gateway/src/relay/local/block.rs `lock` does not raise the session's floor (`seen`) once PostgreSQL has granted the lock, nor start the batch again.
CONTROL=1 commits before the read is sent.
"""
from po_support import *

rig = Rig(None, setup=["CREATE TABLE items (id int PRIMARY KEY, n int)"])
READ = "SELECT n FROM items WHERE id = 1"
def scenario(side):
    reader, writer, seen = side.connect(), side.connect(), set()
    if side.is_node: reader.must("CREATE CACHE c AS SELECT n FROM items WHERE id = $1")
    for change in ["TRUNCATE items", "LOCK items; UPDATE items SET n = 9"] * 3:
        writer.must("DELETE FROM items; INSERT INTO items VALUES (1, 5)")
        if side.is_node: assert rig.keep(reader, Q(READ))
        writer.must("BEGIN", change); reader.must("BEGIN")
        if CONTROL: writer.must("COMMIT")
        reader.send(Q(READ)); time.sleep(.2); writer.must("COMMIT")
        seen.add(f"after {change}: {reader.read()} then {reader.do(READ)}"); reader.must("COMMIT")
    return sorted(seen)
rig.compare(scenario, "two reads of a transaction that waited for a lock")
