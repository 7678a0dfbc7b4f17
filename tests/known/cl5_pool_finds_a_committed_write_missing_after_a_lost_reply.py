"""In front of a PostgreSQL, a client whose connection was lost looks for its write, is told that it is missing though it has committed, and pays twice.

What happens: a client inserts a payment through the node that is the follower, which is killed just after passing it on. PostgreSQL commits it. The client
    "finds out", as docs/connections.md says, on another connection of its pool, to a healthy node. The script first makes sure that PostgreSQL
    itself shows the payment. The cache says that there is none, so the client sends it again. The control reads with no cache.
What should: the client can find out (E2), its pool sees its writes (F2), and killing a node costs no right answer (B14). On PostgreSQL alone, a read
    after the commit shows it (F8).
Cause: gateway/src/relay/mod.rs, `owe`, protects a write only by holding its reply. A lost connection reaches the client at once, while the other nodes
    go on answering under their leases (follow/src/freshness/mod.rs), for up to a second.
Fix: none is free. At least tell clients to find out on a new connection, or after a second, and have a node that loses its link to a peer
    raise its sessions' floors.
"""
from ke_support import *

pg = Postgres(); direct, holder = pg.conn(), pg.conn()
direct.q("CREATE TABLE payments (id serial PRIMARY KEY, invoice int)")
front = Front(pg, 3); sql = "SELECT count(*) FROM payments WHERE invoice = 7"
front.session().q("CREATE CACHE paid AS SELECT count(*) FROM payments WHERE invoice = $1"); time.sleep(2)
dying = follower(front); other = (dying + 1) % 3
writer, reader = front.session(dying), front.session(other)
assert front.warm(reader, sql, other)
# A lock holds the insert in PostgreSQL until the node is dead, so that its reply is surely lost.
holder.q("BEGIN; LOCK payments IN SHARE MODE"); writer.start("INSERT INTO payments (invoice) VALUES (7)")
assert until(lambda: direct.one("SELECT count(*) FROM pg_locks WHERE NOT granted") == "1", 5, .002)
time.sleep(.5); reader.q(sql); front.p[dying].kill(); holder.q("COMMIT")
try: writer.results(); raise AssertionError("the reply was not lost")
except OSError: pass
assert until(lambda: direct.one(sql) == "1", 5, .002); time.sleep(.05)
found = reader.one(sql + " AND random() < 2" * CONTROL)
if found == "0": reader.q("INSERT INTO payments (invoice) VALUES (7)")
verdict(found == "0", f"50 ms after PostgreSQL showed the payment the client's pool counted {found}, and the invoice now has {direct.one(sql)}")
