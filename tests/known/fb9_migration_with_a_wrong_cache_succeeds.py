"""A migration that is sent as one text succeeds though its CREATE CACHE has failed.

What happens: `CREATE TABLE …; CREATE CACHE … SELECT missing …` is answered CREATE TABLE, CREATE CACHE, with only a warning. The table stays and there is no cache. It used to get 42703.
What should: an error, and nothing stays, since a simple query is one transaction (T1).
Cause: gateway/src/relay/script.rs now opens a transaction, and caches.rs `edit_caches` does not examine a cache in one that has changed definitions. `make_put_off` runs after the commit.
CONTROL=1 sends the two statements apart.
"""
from po_support import *

c = Rig(None).node.connect()
TABLE, CACHE = "CREATE TABLE t (id int PRIMARY KEY)", "CREATE CACHE c AS SELECT missing FROM t"
got = c.do(TABLE) + c.do(CACHE) if CONTROL else c.do(f"{TABLE}; {CACHE}")
verdict(not got, f"errors {got}, tags {c.tags}, caches {c.do('SHOW CACHES')}")
