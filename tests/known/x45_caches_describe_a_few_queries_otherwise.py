"""When following, what comes with a cache's rows differs from PostgreSQL's in two small ways. Needs PostgreSQL 15. The rows are right.

What happens: a column under `COLLATE` is described as its table's own, and no notice says that a name of over 63 bytes was cut.
What should: it is described as computed, and the notice is sent.
Cause: the binder drops a `COLLATE`, and the parser cuts a name, before the relay sees either.
"""
from f_support import *

pg = Postgres(); direct = pg.conn(); direct.q("CREATE TABLE t (id int PRIMARY KEY, s text); INSERT INTO t VALUES (1, 'a')")
front = Front(pg); c = front.session()
c.q("CREATE CACHE c AS SELECT s FROM t WHERE id = $1")

def differs(column):
    sql = f"SELECT {column} FROM t WHERE id = 1"
    return until(lambda: c.talk(Q(sql)) != direct.talk(Q(sql)))
found = [differs('s COLLATE "C"'), differs("s AS " + "a" * 64)]
verdict(any(found), f"differs under COLLATE: {found[0]}; for a long name: {found[1]}")
