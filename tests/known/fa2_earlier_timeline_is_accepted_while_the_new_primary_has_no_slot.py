"""After a failover to a standby that lacks max_slot_wal_keep_size, `follow` takes the cluster back to the earlier timeline. Writes are lost.

What happens: db2 is promoted and followed. No slot is made there, for want of the limit, but the app's writes are relayed and acknowledged. db1 comes back
as the primary of the earlier timeline, and the first `tributary follow` is run again, as a deploy script does. It succeeds. With the limit set, it is refused.
What should: the cluster "is never given the address of an earlier timeline" (failover.rs; O22, F7, B2).
Cause: failover.rs `followed` takes the history from the lineage, which only the follower writes. follower/start.rs `start` fails in `check_limit`, before
`begin_lineage`. Any other failure before that leaves the same gap, and so may the early return of `check_move` for the last incarnation that was surveyed.
Fix: store the server's history in the same change of the catalog that stores its address.
"""
from fo_support import *

db1 = Postgres(); db1.conn().q("CREATE TABLE orders (id int PRIMARY KEY)")
db2 = standby_of(db1, settings=[] if CONTROL else ["max_slot_wal_keep_size=-1"]); front = Front(db1)
READ = "SELECT id FROM orders ORDER BY id"; cached(front, READ)
db1.stop(); db2.conn("postgres").q("SELECT pg_promote()")
moved = front.cli("follow", db2.url()); assert moved.returncode == 0, moved.stderr
assert write_through(front, "INSERT INTO orders VALUES (1)"); time.sleep(3)

db1.start(); again = front.cli("follow", db1.url()); print("follow:", again.returncode, again.stdout, again.stderr); time.sleep(2)
acknowledged = [("1",)] + [("2",)] * write_through(front, "INSERT INTO orders VALUES (2)")
seen, kept = front.t(0, READ), db2.conn().q(READ)
print("acknowledged:", acknowledged, "\nthrough the node:", seen, "\non the new primary:", kept)
verdict(kept != acknowledged or isinstance(seen, list) and seen != acknowledged, "the cluster went back to the earlier timeline, and lost writes")
