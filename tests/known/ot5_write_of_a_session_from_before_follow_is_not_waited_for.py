"""After the cluster is pointed at another database of the same server, a pool misses its own acknowledged writes, for as long as its older connections last.

What happens: "Other databases of the same server can be reached through the nodes". An app's pool is connected to one, and the operator runs `unfollow`, and `follow` for that one.
New connections read from caches. The older ones go on as mere relays, whose commits wait for no cache. Rare, but it takes no fault.
It showed in 1 of 100 tries by itself. Here the WAL sender is held up for one write, to make that certain.
What should (F2): own writes show, through a pool too. The older sessions are ended, as those of Tributary's own tables are, or begin to wait.
Cause: gateway/src/relay/login.rs decides `is_in_database` once. relay/requests.rs `check_address` compares only the host and the port (`Server::is_at`).
Fix: end a session when its database becomes the followed one.
"""
from fo_support import *

pg = Postgres(); su = pg.conn("postgres"); su.q("CREATE DATABASE other OWNER app"); su.q("GRANT CREATE ON DATABASE other TO tributary")
pg.conn(database="other").q("CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 0)")
front = Front(pg); writer, read, missed = front.session(database="other"), "SELECT v FROM t WHERE id = 1", []
assert front.cli("unfollow").returncode == 0 and front.cli("follow", pg.url().replace("/shop", "/other")).returncode == 0
if CONTROL or isinstance(writer.t("SELECT 1"), str): writer = front.session(database="other")
reader = front.session(database="other"); reader.q("CREATE CACHE c AS SELECT v FROM t WHERE id = $1")
for n in range(1, 4):
    assert front.warm(reader, read); time.sleep(.5)
    with sender_behind(pg): writer.q(f"UPDATE t SET v = {n}"); got = reader.one(read)
    if got != str(n): missed.append((n, got))
verdict(missed, f"(written, then read): {missed}")
