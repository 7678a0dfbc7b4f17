"""A node that is cut off with a former primary acknowledges writes there, after `follow` has moved the rest. They are lost.

What happens: one node of three is cut off. The primary stops, and the operator follows its promoted standby, and is told to keep the old one stopped.
    It starts again, and the node relays a write to it. The control's first URL names both hosts, so that the node can see the move.
What should: Tributary never writes to two servers (F7).
Cause: gateway/src/relay/requests.rs, `check_address`, goes by the node's own catalog, or by what follow/src/failover.rs, `look_for_a_move`, can reach.
Fix: refuse writes on every node without a majority. Losing two nodes would then stop an app whose PostgreSQL is sound.
"""
from p_support import Spread
from fo_support import *

class Parted(Front, Spread): pass

db1 = Postgres(); db1.conn().q("CREATE TABLE orders (id serial PRIMARY KEY)"); db2 = standby_of(db1)
front = Parted(db1, nodes=3, url=url_of(db1, db2) if CONTROL else db1.url(), proxied=True)
front.cut |= {(0, 2), (1, 2)}; time.sleep(4)
promote(db2, db1); db1.stop()
assert until(lambda: front.cli("follow", db2.url()).returncode == 0, 60)
db1.start(); time.sleep(4)
written = until(lambda: front.session(2).q("INSERT INTO orders DEFAULT VALUES") == [], 3)
verdict(written, f"the former primary has {db1.conn().one('SELECT count(*) FROM orders')} orders, and the new one {db2.conn().one('SELECT count(*) FROM orders')}")
