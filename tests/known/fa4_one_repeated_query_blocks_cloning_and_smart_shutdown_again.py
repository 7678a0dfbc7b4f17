"""Once an app has repeated a query, a followed database cannot be cloned, and a smart shutdown of PostgreSQL does not end.

What happens: a client runs one query 40 times, and is gone. CREATE DATABASE ... TEMPLATE fails with 55006. After SIGTERM, PostgreSQL lets nobody in and
does not stop. The follower gives way, but another idle session of the cluster's stays.
What should: whatever works on PostgreSQL works, unharmed (F8), as it does if no query was repeated.
Cause: gateway/src/automatic/mod.rs `Steward::appraiser` keeps its connection for good. follow/src/follower/leaving.rs closes only the follower's.
Fix: close it after each turn, or whenever the follower fails.
"""
from fo_support import *

pg = Postgres(); app = pg.conn(); app.q("CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1)")
front = Front(pg); c = front.session(); su = pg.conn("postgres", "postgres")
for _ in range(0 if CONTROL else 40): c.q("SELECT count(*) FROM orders WHERE id = 1"); time.sleep(.05)
time.sleep(2)
su.q("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'app'")

refusal = su.t("CREATE DATABASE shop_test TEMPLATE shop"); print("the clone:", refusal or "done")
print("sessions:", su.q("SELECT usename, state, left(query, 60) FROM pg_stat_activity WHERE datname = 'shop'")); su.close()
pg.p.send_signal(signal.SIGTERM); stopped = until(lambda: pg.p.poll() is not None, 22)
verdict(bool(refusal) or not stopped, f"the clone {'failed' if refusal else 'was made'}, and PostgreSQL {'stopped' if stopped else 'did not stop'}")
