"""While the stream stands still, the same `follow`, run during a restart of the primary, moves the cluster to a promoted copy. Writes are lost.

What happens: the URL names db1 and db2. The new slot waits for a long transaction, and the app's writes are relayed meanwhile. db2 is promoted, as for a drill,
and db1 goes on taking writes. A deploy script runs the same `follow` while db1 restarts. It moves to db2 with no warning. With a running stream, it is refused.
What should: Tributary never chooses a server that lacks an acknowledged write, and rerunning `follow` harms nothing (O22, F7, B2).
Cause: follow/src/failover.rs `check_move` takes `stored_place` as the last commit that the cluster has seen. That is only how far the stream was applied: 0 here,
and an old place whenever the follower is stuck or behind.
Fix: a URL that still names the current server must not move the cluster unless the stream was level with that server until it went silent.
"""
from fo_support import *

db1 = Postgres(); db1.conn().q("CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE jobs (id int)")
db2 = standby_of(db1); URL = url_of(db1, db2); job = db1.conn()
if not CONTROL: job.q("BEGIN; INSERT INTO jobs VALUES (1)")   # The new slot waits for this.
front = Front(db1, url=URL); READ = "SELECT id FROM orders ORDER BY id"; time.sleep(1)
promote(db2, db1)
assert write_through(front, "INSERT INTO orders VALUES (1)"); time.sleep(3)

db1.stop(); again = front.cli("follow", URL); print("follow:", again.returncode, again.stdout, again.stderr); db1.start(); time.sleep(2)
acknowledged = [("1",)] + [("2",)] * write_through(front, "INSERT INTO orders VALUES (2)")
seen, kept = front.t(0, READ), db1.conn().q(READ)
print("acknowledged:", acknowledged, "\nthrough the node:", seen, "\non the primary:", kept)
verdict(kept != acknowledged or isinstance(seen, list) and seen != acknowledged, "the same follow moved the cluster to a copy that lacks acknowledged writes")
