"""After a failover, the cluster makes a slot on a server that does not bound its log, though that was never allowed.

What happens: the guide has the limit set with ALTER SYSTEM, which does not reach a standby that exists already. `tributary follow` checks only
the primary. When the standby is promoted, the follower makes a slot there with max_slot_wal_keep_size = -1, and says nothing. A cluster that then stops
fills the new primary's disk.
What should: an unbounded slot is refused unless --unlimited-slot was given (F19).
Cause: follow/src/admin.rs `start` is the only check, and only for a cluster's first server (`needs_limit`). The choice is not stored, and
follower/start.rs `start` makes slots without asking.
Fix: store the choice, and check before each CREATE_REPLICATION_SLOT. Without a limit, relay and say why. Check the URL's standbys in `follow` too.
"""
from fo_support import *

db1 = Postgres(); db1.conn().q("CREATE TABLE orders (id int PRIMARY KEY)")
db2 = standby_of(db1, settings=[] if CONTROL else ["max_slot_wal_keep_size=-1"])
try: front = Front(db1, url=url_of(db1, db2))
except AssertionError as refusal: verdict(False, f"following was refused: {refusal}")
cached(front, "SELECT id FROM orders"); time.sleep(1)
db1.stop(signal.SIGQUIT); su = db2.conn("postgres"); su.q("SELECT pg_promote()")
assert front.cli("follow", url_of(db1, db2)).returncode == 0
slots = lambda: su.q("SELECT slot_name FROM pg_replication_slots WHERE slot_type = 'logical'")
until(slots, 30); time.sleep(2); limit = su.one("SHOW max_slot_wal_keep_size")
print("on the new primary:", slots(), "with max_slot_wal_keep_size =", limit, "\n" + front.cli("status").stdout)
verdict(bool(slots()) and limit == "-1", "the new primary keeps its log for Tributary without limit")
