"""In front of a PostgreSQL, a client that hangs up on its own write can find it missing for up to a second after it has committed.

What happens: a client inserts a payment, stops waiting for the reply, and closes its connection. PostgreSQL shows the payment. The follower is held up,
    and a cached read on another connection says that there is none. The control reads with no cache.
What should: the client can find out (E2), as it does when a node dies or PostgreSQL ends the connection.
Cause: gateway/src/relay/mod.rs, `owe`, protects a write only by holding its reply. No other node hears that a client has left, or that a node has gone silent.
Fix: none is free. journal/bugs/cl5-a-write-was-found-missing-after-a-lost-connection.md has the options.
"""
from ke_support import *

pg = Postgres(); direct, holder = pg.conn(), pg.conn("postgres")
direct.q("CREATE TABLE payments (id serial PRIMARY KEY, invoice int)")
front = Front(pg); sql = "SELECT count(*) FROM payments WHERE invoice = 7"
writer, reader = front.session(), front.session()
reader.q("CREATE CACHE paid AS SELECT count(*) FROM payments WHERE invoice = $1"); assert front.warm(reader, sql)
holder.q("BEGIN; LOCK pg_enum"); writer.start("INSERT INTO payments (invoice) VALUES (7)")
assert until(lambda: direct.one(sql) == "1", 5, .002); writer.close()
found = reader.one(sql + " AND random() < 2" * CONTROL)
verdict(found == "0", f"PostgreSQL showed the payment, and then the client's pool counted {found}")
