"""In front of a PostgreSQL, a cache answers from the past in the three cases that docs/follow.md names.

1. With `tributary.monotonic_reads = off`, a cached read goes back behind an uncached one. That is what the setting is for.
2. A node that has lost touch with the rest answers a commit at once, and a healthy node then lacks it. It cannot tell this from an outage of all
   the others, in which waiting out their leases would add a second to every write (`ALL_LATE` in follow/src/freshness.rs).
3. While most nodes cannot reach PostgreSQL, sessions go on reading caches of any age, although it may be taking writes. The alternative is to end them.

Each is a choice, and each is an exception to promises 3 and 4 as the README states them.
"""
from p_support import Spread
from f_support import *

class Proxied(Front, Spread): pass
READ, links, shown = "SELECT n FROM t WHERE id = 1", [], []
pg = Postgres(); direct = pg.conn(); door = socket.create_server(("127.0.0.1", 0))
def pipe(a, b):
    try:
        while data := a.recv(1 << 16): b.sendall(data)
    except OSError: pass
def admit():
    while True:
        try: a = door.accept()[0]
        except OSError: return
        b = socket.create_connection(("127.0.0.1", pg.port)); links.extend((a, b))
        for ends in (a, b), (b, a): ends[0].setsockopt(6, socket.TCP_NODELAY, 1); threading.Thread(target=pipe, args=ends, daemon=True).start()
threading.Thread(target=admit, daemon=True).start()
direct.q("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)")
c = Proxied(pg, nodes=3, proxied=True, url=f"postgres://tributary@127.0.0.1:{door.getsockname()[1]}/shop")
c.session().q("CREATE CACHE c AS SELECT n FROM t WHERE id = $1")
BUMP = "UPDATE t SET n = n + 1 RETURNING n"
def misses(reader, write):
    assert c.warm(reader, READ)
    return sum(int(write()) > int(reader.one(READ)) for _ in range(20))

c.delay.update({0: .02, 1: .02})
lax = c.session(options="-c tributary.monotonic_reads=off")
shown.append(misses(lax, lambda: direct.one(BUMP) and lax.one("SELECT max(n) FROM t")))

reader, writer = c.session(0), c.session(2)
c.cut.update({(2, 0), (2, 1)}); time.sleep(5)
shown.append(misses(reader, lambda: writer.one(BUMP)))
c.cut.clear(); c.delay.clear(); assert c.wait_up(); time.sleep(2)

assert c.warm(reader, READ)
for link in [door, *links]:
    try: link.shutdown(socket.SHUT_RDWR)
    except OSError: pass
wrote = direct.one(BUMP); time.sleep(3)
shown.append(int(reader.t(READ) == [(str(int(wrote) - 1),)]))
verdict(any(shown), f"reads from the past in each case: {shown}")
