"""When following, one of Tributary's own statements gets 42601 if its text is not valid UTF-8. Needs PostgreSQL 15. It is minor: the refusal is clean, and no cache serves such a session.

What happens: in a LATIN1 session, CREATE CACHE with an accented literal is relayed, and PostgreSQL reports a syntax error.
What should: the text is converted from the session's encoding, and the cache is made.
Cause: gateway/src/relay/local.rs, `query` and `parse`, relay whatever is not UTF-8. By reading, relay/caches.rs, `ownership`, also reads tables' names as UTF-8,
and the node's own errors and notices are sent in UTF-8.
"""
from f_support import *

pg = Postgres(); pg.conn().q("CREATE TABLE t (id int PRIMARY KEY, v text)")
said = Front(pg).session(client_encoding="LATIN1").talk(Q("CREATE CACHE c AS SELECT id FROM t WHERE id = $1 AND v = 'é'".encode("latin1")))
verdict(("C", b"CREATE CACHE\0") not in said, str(said))
