"""Under `monotonic_reads = off`, a view that is read by a simple query sees `now()` differ from `statement_timestamp()` outside a transaction.

What should: they are equal, as in PostgreSQL alone (F8).
Cause: gateway/src/relay/conversation/mod.rs, `translate`, sends the query in the extended protocol, to learn whether it wrote.
Fix: hold every such read as if it had written, which is what that setting turns off. The control leaves it on.
"""
from ke_support import *

pg = Postgres(); pg.conn().q("CREATE TABLE t (id int PRIMARY KEY); CREATE VIEW v AS SELECT now() = statement_timestamp()")
front = Front(pg); c = front.session(options=f"-ctributary.monotonic_reads={'on' if CONTROL else 'off'}")
c.q("CREATE CACHE c AS SELECT id FROM t WHERE id = $1"); assert front.warm(c, "SELECT id FROM t WHERE id = 1")
equal = c.one("SELECT * FROM v")
verdict(equal != "t", f"the view says {equal}")
