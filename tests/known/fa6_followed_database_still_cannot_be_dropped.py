"""A followed database still cannot be dropped, even through a node, WITH (FORCE), and with no client in it.

What happens: DROP DATABASE fails with 55006, "is used by an active logical replication slot", however often it is tried. It succeeds only just after a
clone or a rename has made the follower leave, which is the order in re13's script, and the control here.
What should: whatever works on PostgreSQL works, unharmed (F8).
Cause: follow/src/follower/leaving.rs `check_database` looks for a statement that waits under a lock. DROP DATABASE fails at once on an active slot.
Fix: have the follower leave before a node relays such a statement.
"""
from fo_support import *

pg = Postgres(); front = Front(pg); c = front.session(0, "postgres", "postgres")
c.q("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'app'"); time.sleep(1)
for sql in ["ALTER DATABASE shop RENAME TO shop_old", "ALTER DATABASE shop_old RENAME TO shop"] * CONTROL: c.q(sql)
for _ in range(3):
    refusal = c.t("DROP DATABASE shop WITH (FORCE)"); print(refusal or "dropped")
    if not refusal: break
    time.sleep(1)
verdict(bool(refusal), "the database cannot be dropped")
